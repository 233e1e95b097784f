# Tags from an old backup displaced a tag that the backup lacks

- **Found by:** A model's review of the code; reproduced by the test below.
- **Symptom:** The newest tag was in the trash during a backup of disk format 3. After the restore of both, `--keep-last` deleted it.
- **Cause:** Such a backup has no times, so its tags were dated just before its start. That is only an upper bound.
- **Fix:** The tag records that its time is estimated, also in later backups. It displaces only others [of its backup](old-backups-displaced-each-other.md), until its next push.
- **Cost:** Up to N more tags remain for each restored backup.
- **Rejected:** Dating them before all other tags would make an earlier backup's tags displace those of a later one.
- **Test:** `TestTagsOfAnOldBackupDisplaceNoTagThatItLacks`.
