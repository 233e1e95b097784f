# A restore keeps the earlier rank of an identical tag (open)

- **Found by:** A model's independent test of the fixes to restores. The release of disk format 3 behaves the same.
- **Symptom:** A primary pushes a tag again with the same manifest. After the restore of its backup into a standby that has the tag,
  `--keep-last` there ranks the tag by its earlier push, and can delete it although it is the backup's newest.
- **Cause:** A restore does not write a tag that the cluster has with the same manifest.
- **Attempts:** None. A backup with times could raise the tag's time. One without cannot tell whether the tag was pushed again.
- **Test:** `TestRestoreRaisesTheRankOfAnIdenticalTag`, marked as expected to fail.
