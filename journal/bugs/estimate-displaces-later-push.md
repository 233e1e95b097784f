# The estimate of a second old backup displaced a later push

- **Found by:** A model's independent test of [the fix for identical tags](restore-keeps-rank-of-identical-tag.md), which caused it.
- **Symptom:** A cluster is restored from a backup of disk format 3, then from a current one that has a later push of one tag, and then
  from a newer backup of format 3 that lacks that push. `--keep-last` can delete that tag. The current backup still has it.
- **Cause:** The last backup's estimates are stored as later pushes, so that they replace no tag's only rank. There they outrank the true one.
- **Fix:** Storing them as estimates would lose a tag after two restores instead of three. [One cutoff](../retention-cutoff.md) ended the estimates.
- **Test:** `TestSecondOldBackupDisplacesNoLaterPush`.
