# A restore compared policies wrongly

- **Found by:** A model's independent test of backups.
- **Symptom:** `restore --prefix` shortened a trash without a report. `--overwrite` kept a trash that the backup lacked.
  An unchanged quota in an old client's backup was reported as different.
- **Cause:** Only policies of the same prefix were compared, a `PUT` changes only the parts that it names, and usage
  fields were removed on one side only. The comparison also preceded the data, so a change during the restore was
  undone.
- **Fix:** A protection is compared with the inherited one too, every part is sent, both sides lose their usage fields,
  and the policies are read again before they are set.
- **Tests:** `TestRestoreShortensNoTrash`, `TestOverwriteRemovesTrashThatTheBackupLacks`,
  `TestUsageInAnOldBackupIsNoPartOfItsQuota`, `TestRestoreKeepsPolicyThatChangesDuringIt`.
