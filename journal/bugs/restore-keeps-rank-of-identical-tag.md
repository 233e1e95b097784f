# A restore kept the earlier rank of an identical tag, image or file (partly fixed)

- **Found by:** A model's independent test of the fixes to restores, for tags. Files and untagged images followed from the code, and
  reproduced. The release of disk format 3 behaves the same.
- **Symptom:** A primary saves an item again, unchanged. After the restore of its backup into a standby that has the item,
  `--keep-last` there ranked it by its earlier save, and could delete it although it is the backup's newest.
- **Cause:** A restore did not write what the cluster had in the same version.
- **Fix:** The item gets [the later of both ranks](../../docs/internals/policies.md#ranks-after-a-restore), by a write that is conditional on
  its version. For files that is `POST /v1/rank`. A tag keeps its exact time and adds the backup's as a later push or an estimate, and the namespace
  compares two tags by their digests alone, so that this needs no trash entry and works under immutability.
- **Cost:** One push of a manifest for each tag that the cluster has, and one request for each file that the backup has a later save of.
  Up to N more tags stay for each source of estimates. Two scripts of the independent tests expected exactly N, and find those and more.
- **Failed attempts:** Pushing each identical tag with `--overwrite` cleared its mark of a restore from the trash, so a repeated
  `trash restore -r --overwrite` moved it again, and nodes of disk format 3 ranked it as the newest. Replacing an exact time with an estimate
  was rejected: the backup's order would displace a tag that the standby itself had pushed later.
  A second independent test found three regressions of the next version. It raised the exact time, so a standby's late copies of old tags
  displaced the primary's newest; it skipped the write for an equal rank, and so the new age; and it took another digest of the same bytes
  for a concurrent push (`identical_tag_test.go`).
  A third found that a later push, then stored as an estimate, replaced the estimate that was a tag's only rank. It has its own key now.
- **Open:** A file or an untagged image is raised only with `--overwrite`. It has one rank, so raising a late copy deleted data that were in no
  backup, which is worse. `TestRestoreWithoutOverwriteKeepsTheBackupsNewestFile` is expected to fail.
- **Limits:** A backup without times has no order of untagged images. An immutable file keeps its rank, as in an identical save.
- **Tests:** `repushed_tag_test.go`, `TestRaiseOfATagsRankKeepsAConcurrentPush`, and `TestRestoresMatchModel`, whose backups now have
  repeated saves, and which compares the listed times with the true order in each round.
