# A backup of a prefix lacked the rule that protected its data

- **Found by:** A model's independent test of [an earlier fix](restore-omitted-nested-rule.md).
- **Symptom:** A backup was made with `--prefix` below a nested rule, which was then removed. The restore suspended nothing, and the
  enclosing rule deleted the restored files.
- **Cause:** The backup did not record the rule that its prefix inherited.
- **Fix:** It does, under a key that earlier releases ignore. For a backup without that key, the restore asks the cluster for removed
  rules between the enclosing rule and the backup's prefix, and suspends retention if there is one.
- **Cost:** For an old backup, one request for each byte between the two prefixes. It is also suspended if the rule was removed before
  the backup, or if such a prefix had another policy before disk format 4.
- **Tests:** `restore_inherited_rule_test.go`.
