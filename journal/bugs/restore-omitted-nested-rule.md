# A restore left out the nested rule that protected its data

- **Found by:** A model's independent test of the fixes to restores.
- **Symptom:** A nested `--keep-last` rule was removed by mistake. A restore left it removed and exited with 0, and the
  enclosing rule deleted the restored files.
- **Cause:** [An earlier fix](restored-files-expired.md) assumed that the absence of a rule deletes nothing.
- **Fix:** A removed rule that keeps all that the enclosing one keeps is restored. If each may delete something that the
  other keeps, no choice is safe: the restore changes neither, prints the command, and exits with 1.
- **Cost:** In that case the operator has one age of the enclosing rule to decide. Two reproductions expect exit status 0 and
  the rule, and now fail on purpose: what the enclosing rule deletes is still in the backup, whereas a wrong rule would delete
  later saves that are in none.
- **Failed attempt:** Setting the rule if the data was beyond both ages [deleted other data](old-backup-restored-removed-rule.md).
- **Test:** `TestRemovedNestedRuleIsRestoredOnlyIfItDeletesNothingMore`.
