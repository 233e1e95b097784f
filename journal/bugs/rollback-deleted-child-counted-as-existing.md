# The rollback of an index deleted children that were counted as existing

- **Found by:** A model's independent test of the fixes to the trash.
- **Symptom:** `trash restore -r` of indexes with a lost layer left some intact children absent, and counted them as existing paths.
- **Cause:** The index's restore had stored a child when the child's own request arrived. That was answered with 412 and wrote
  nothing, so the rollback deleted the child.
- **Fix:** A manifest that a restore has stored, and that still has a version in the trash, does not count as existing. The request
  restores it again, and a rollback spares that write.
- **Test:** `TestRollbackOfAnIndexKeepsAChildWhoseOwnRestoreWasAnswered`.
