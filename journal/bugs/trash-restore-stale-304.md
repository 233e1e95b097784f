# A conditional read got 304 after a restore from the trash

- **Found by:** A model's independent test of the fixes to restores.
- **Symptom:** A file was overwritten and deleted, and its first version restored. `If-Modified-Since` with the second
  version's time got 304.
- **Cause:** [An earlier fix](restore-displaced-newer-data.md) kept the modification time whenever the path was absent.
- **Fix:** A file from the trash gets a new modification time, as in e20d869. Its old time stays in `File.RankTime`, which only
  `--keep-last` reads. A restore from a backup must keep the time, so date conditions count that restore as a write, unless
  the date is the file's own.
- **First attempt:** Only the last trashed version kept its time. That missed a later version that was deleted without a trash,
  or that had expired from it.
- **Cost:** One field in each link. A backup has only the new time, so after a further restore the file ranks as written then.
- **Tests:** `TestRestoredVersionIsNewerThanALaterTrashedOne`, `TestRestoredVersionIsNewerThanOneDeletedWithoutATrash`,
  `TestDateConditionsNoticeARestoreFromABackup`; `TestRestoredDirectoryDisplacesNoNewerOne` checks the rank.
