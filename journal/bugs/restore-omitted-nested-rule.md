# A restore left out the nested rule that protected its data

- **Found by:** Two models' independent tests of the fixes to restores.
- **Symptom:** A nested `--keep-last` rule was removed by mistake. A restore left it removed, and the enclosing rule deleted the
  restored files. With `--overwrite`, the enclosing rule could be one that the restore itself had set, and the exit status was 0.
- **Cause:** [An earlier fix](restored-files-expired.md) assumed that the absence of a rule deletes nothing. It also compared a nested
  rule only with the cluster's enclosing rule, and not with the backup's.
- **Fix:** A removed rule that keeps all that the enclosing ones keep is restored. If each may delete something that the other keeps,
  the restore applies neither: before any data, it sets a rule on the nested prefix that deletes nothing, and reports it. It does the
  same for a new rule that must wait for the data, or is left out, and for a `--prefix` that inherits such a rule.
- **Cost:** Nothing expires under that prefix until the operator runs the printed command or `retention rm`.
- **Failed attempts:** Setting the rule if the data was beyond both ages [deleted other data](old-backup-restored-removed-rule.md).
  Exit status 1 with the command left the operator one age to act.
- **Rejected:** A rule that keeps the union of both cannot express an enclosing `--keep-last`, and a repeated restore could not tell
  it from the operator's own. A refusal would delay a recovery.
- **Tests:** `restore_suspension_test.go`, `TestRemovedNestedRuleIsRestoredOnlyIfItDeletesNothingMore`.
