# A restore set a removed rule again

- **Found by:** Two models' independent tests of the fixes to restores.
- **Symptom:** After the removal of a wrong rule, a restore set it again, and it deleted the restored files one age later.
  That took a backup of disk format 3, a nested rule whose data the enclosing `--keep-last` kept, or a second restore into
  a new cluster.
- **Cause:** The restore estimated whether a rule had been removed, and whether on purpose.
- **Failed attempts:** The ID of the backup's cluster (old backups lack it), the age of the cluster's tokens (they can be
  revoked), and a comparison of the data's age with the ages of both rules (it ignores exemptions).
- **Fix:** The cluster knows: control never deletes the record of a prefix's policy. `GET /v1/retention/removed` reports a
  record without a rule, unless its new field shows that it never had one. Such a rule stays removed if it may delete
  anything more, and the restore prints the command that sets it. All three estimates are gone.
- **Cost:** A rule that was removed by mistake needs that command, or `--overwrite` while no data has reached its age. A
  prefix that had only a quota or a protection before the upgrade counts as one with a removed rule.
- **Tests:** `TestRemovedRuleStaysRemovedIfTheEnclosingRuleExemptsItsData`,
  `TestRemovedRuleStaysRemovedIfAnOldBackupPredatesAllTokens`, `TestRuleThatWasRemovedAfterARestoreStaysRemoved`,
  `TestRemovedRuleStaysRemovedIfTheBackupNamesNoCluster`.
