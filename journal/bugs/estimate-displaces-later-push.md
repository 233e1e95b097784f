# The estimate of a second old backup displaces a later push (open)

- **Found by:** A model's independent test of [the fix for identical tags](restore-keeps-rank-of-identical-tag.md), which caused it.
- **Symptom:** A cluster is restored from a backup of disk format 3, then from a current one that has a later push of one tag, and then
  from a newer backup of format 3 that lacks that push. `--keep-last` can delete that tag. The current backup still has it.
- **Cause:** The last backup's estimates are stored as later pushes, so that they replace no tag's only rank. There they outrank the true one.
- **Attempts:** None. Storing them as estimates loses a tag after two restores instead of three. A fix needs one estimate for each source.
- **Test:** `TestEstimateOfASecondOldBackupDisplacesNoLaterPush`, marked as expected to fail.
