# Tags from an old backup displaced a tag that had been rolled back

- **Found by:** The model test of restores.
- **Symptom:** After `trash restore` of the newest tag and the restore of a backup from disk format 3, `--keep-last`
  deleted that tag and kept older ones.
- **Cause:** Such a backup has only the order of its tags. They are dated before their successors in the cluster, which
  were matched by name and manifest.
- **Fix:** They were matched by name, and are now [not matched at all](earlier-tag-version-dated-old-backup.md). Test: `TestOldBackupRestoresNoTagAboveASuccessorThatWasRolledBack`.
- **Related:** [They also displaced tags that the backup lacks](old-backup-displaced-absent-tag.md).
