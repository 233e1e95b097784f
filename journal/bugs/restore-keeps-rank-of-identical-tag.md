# A restore keeps the earlier rank of an identical tag (partly fixed)

- **Found by:** A model's independent test of the fixes to restores. The release of disk format 3 behaves the same.
- **Symptom:** A primary pushes a tag again with the same manifest. After the restore of its backup into a standby that has the tag,
  `--keep-last` there ranks the tag by its earlier push, and can delete it although it is the backup's newest.
- **Cause:** A restore did not write a tag that the cluster has with the same manifest.
- **Fix:** With `--overwrite` it does, if the backup has the tag's time. The registry keeps the later of both times.
- **Cost:** One push of a manifest for each such tag, which restarts its age.
- **Regression, open:** A model's test of the fix found that the push clears the tag's mark as restored from the trash, so a repeated `trash restore -r --overwrite`
  moves it again (`TestOverwritingRestoreKeepsTheTrashMarkOfAnIdenticalTag`, expected to fail). The fix stays, because the trash keeps what that replaces.
  Writing the tag only if the backup's time is later would avoid it; that was not attempted. Nodes of e20d869 date the push anew, so the changelog has that upgrade step.
- **Open:** Without `--overwrite`, the write must be conditional on the tag's version, which was not attempted. A backup without times cannot tell
  whether the tag was pushed again. By the code, an identical file keeps its earlier rank too.
- **Tests:** `TestOverwritingRestoreRaisesTheRankOfAnIdenticalTag`. `TestRestoreRaisesTheRankOfAnIdenticalTag` is expected to fail.
