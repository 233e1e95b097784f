# Tags from one old backup displaced a newer tag from another

- **Found by:** A model's independent test of [an earlier fix](old-backup-displaced-absent-tag.md).
- **Symptom:** The latest backup of disk format 3 was restored, and then an earlier one for a tag that the latest lacked.
  `--keep-last` deleted that tag, although it was the newest.
- **Cause:** Estimated times are upper bounds, and were compared across backups. They are in order only within one.
- **Fix:** A tag records the source of its estimate, also in later backups, and displaces only others of that source.
- **Cost:** Up to N more tags remain for each restored backup, until N pushed tags are newer.
- **Rejected:** Lowering the bounds of the existing tags would demote one that was pushed again between the backups. Raising the bound of
  the new tag would let it displace one that only the later backup has.
- **Test:** `TestTagsOfAnOldBackupDisplaceNoTagOfAnother`.
