# An older backup set a removed rule again

- **Found by:** A model's independent test of the fixes to restores.
- **Symptom:** After the removal of a wrong rule, the restore of a backup from disk format 3 set it again, and it deleted
  the restored files.
- **Cause:** Such a backup does not name its cluster, so every cluster counted as a new one.
- **Fix:** A cluster with a token that is older than such a backup counts as its source.
- **Cost:** This is an estimate. Another cluster that predates the backup also leaves the rule out, with a warning.
- **Test:** `TestRemovedRuleStaysRemovedIfTheBackupNamesNoCluster`.
- **Open:** A source whose older tokens were all revoked counts as new, and needs `--no-policies`. Expected failure:
  `TestRemovedRuleStaysRemovedIfAnOldBackupPredatesAllTokens`.
