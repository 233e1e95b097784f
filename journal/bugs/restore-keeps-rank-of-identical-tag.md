# A restore kept the earlier rank of an identical tag, image or file

- **Found by:** A model's independent test of the fixes to restores, for tags. Files and untagged images followed from the code, and
  reproduced. The release of disk format 3 behaves the same.
- **Symptom:** A primary saves an item again, unchanged. After the restore of its backup into a standby that has the item,
  `--keep-last` there ranks it by its earlier save, and can delete it although it is the backup's newest.
- **Cause:** A restore did not write what the cluster had in the same version.
- **First fix:** A tag keeps its rank and adds the backup's, by a write that is conditional
  on its version, and is kept by either. The namespace compares two tags by their digests alone, so that this needs no trash entry and
  works under immutability.
- **Cost:** One push of a manifest for each tag that the cluster has. Up to N more tags stay for each order. Two scripts of the
  independent tests expected exactly N, and find those and more.
- **Fix:** That left files and untagged images, which had one rank. [One cutoff](../retention-cutoff.md) replaced all ranks.
- **Tests:** `TestRestoreKeepsTheBackupsNewestFile`, `TestRestoreKeepsTheNewestUntaggedImageOfBothClusters`,
  `TestLaterCopiesInABackupDisplaceNothing` and `TestRestoresMatchModel`.

| Failed attempt | Result of an independent test |
|---|---|
| Push each identical tag with `--overwrite` | It cleared the mark of a restore from the trash, and nodes of disk format 3 ranked the tag as the newest. |
| Raise the one rank of a tag, file or image | A standby's late copies of old items displaced the primary's newest, which were in no backup. That is worse, so it was undone. |
| Skip the write for an equal rank | The tag's age did not restart. |
| Take a 412 for a concurrent push | A tag stayed on another digest of the same bytes. |
| Store the backup's time as an estimate | It replaced the estimate that was a tag's only rank. So did the estimate of a second old backup. |
