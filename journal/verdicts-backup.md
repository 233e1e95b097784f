# Verdicts: backups, retention and the trash

| Suspicion | Verdict | Evidence |
|---|---|---|
| Untagged images are restored in arbitrary order | Real, fixed | [Today's backups](bugs/restore-displaced-newer-data.md) and [older ones](bugs/old-backup-ranked-untagged-images.md) |
| An unrelated damaged summary blocks the latest backup | Real, [fixed](bugs/restore-ended-at-one-item.md) | `TestUnreadableObjectsAreReported` |
| A cut completion is not retried | Real, [fixed](bugs/backup-s3-target-retries.md) | `TestS3RequestsWithoutACompleteResponseAreRepeated` |
| A read is answered although its record failed | Real, [fixed](bugs/read-answered-without-its-record.md) | In process |
| A backup omits a lost foreign layer | Refuted | A lost layer gets 500, and only an absent one 404. `TestLostForeignLayerIsReportedOrTakenFromTheTarget` passed without a change. |
| A backup records a false absent child | Real, [fixed](bugs/backup-of-an-image-during-its-delete.md) | In process. A concurrent delete also dropped a foreign layer. |
| `rm --dry-run` counts as a read | Real, [fixed](bugs/dry-run-counted-as-a-read.md) | Its request lacked the header. |
| Files expire early after most clocks ran ahead | Real for `--keep-last`, [fixed](bugs/clocks-ahead-displaced-newer-files.md) | In process. Ages are right again as soon as the clocks are. |
| `restore --overwrite` judges a nested rule by an enclosing one that it replaces | Real, [fixed](bugs/restore-omitted-nested-rule.md) | `TestRemovedRuleIsComparedWithTheEnclosingRuleOfTheBackup` |
| Tags of a format 3 backup outrank a tag that it lacks | Real, [fixed](bugs/old-backup-displaced-absent-tag.md) | `TestTagsOfAnOldBackupDisplaceNoTagThatItLacks` |
| Identical files and untagged images keep an earlier rank | Real, [open](bugs/restore-keeps-rank-of-identical-tag.md) | `late_copy_test.go` |
| Tags in several segments get inconsistent estimates | Real for a prefix or a damaged segment, [fixed](bugs/estimates-depended-on-skipped-tags.md) | In process |
| A reported `retention rm` exposes other paths, and a repeated restore omits its suspension | Real, [fixed](bugs/restore-relied-on-enclosing-suspension.md) | `nested_suspension_test.go` |
| A tag's restore gets a false 404 during a delete | Real, [fixed](bugs/tag-restore-missed-deleted-manifest.md) | In process, with the delete before each access to the manifest |
| A restore without policies suspends nothing | True, and unchanged | By the code. Without `admin` no rule can be read or set, and `--no-policies` asks for none. The cluster's rule then applies a whole age after the restore, as after a save. |
| Nodes of disk format 3 suspend nothing | True for one case, and unchanged | By the code. They count each absent rule of the backup as removed, so those are suspended. A rule that an old prefix backup did not record is known to neither side. |
| `trash restore` refuses an index of disk format 1 whose child was deleted before it | True, and unchanged | By the code. The trash does not record which children an index lacked, so this equals a child that has expired there. Accepting both would return an incomplete index as restored. The refusal names the child. |
| A restore that outlasts a rule's age reports tags as damaged in the backup | Not examined | An independent test saw it. The tag is reported and the exit status is 1, but the message names a wrong cause. |
| `X-Restore-Modified` lets a writer weaken a policy | Refuted | See below. |

## Times that a writer chooses

A token with only `write` sent past and future times, in process (`TestTimesThatAWriterRestoresWeakenNoPolicy`) and to three
server processes. The age started at the save, the trash kept its full age, and an immutable file kept its time. A future time
became that of the save, and displaced no later build.

A past time lowers the `--keep-last` rank of the path that the token writes, and the creation time of its directory. An ordinary
save has more effect: it replaces that path, and N new directories displace all others.

## The order of the trash on real processes

Three servers took 180 overwrites of one path, with two restarts. `trash ls` had the order of the saves, and `trash restore` took
the last version, although 20 deletion times equalled their predecessors. It also held in the build for fault injection, with all
clocks set back by 5 minutes at each restart.

## Model tests

| Test | Generates |
|---|---|
| `TestRetentionMatchesModel`, in `background/retention` | Saves, reads and deletes of files, and nested rules |
| `TestRetentionMatchesModel`, in `api/oci` | Images, indexes, referrers and pulls |
| `TestRestoresMatchModel`, in `command/backup` | Files, tags and untagged images under a changing rule and a trash, restores from the trash, and backups of today's and of format 3, restored with and without `--overwrite` |

The last takes `-first-seed` and `-seed-count`. It found [two](bugs/trash-rank-was-lost.md) [bugs](bugs/old-backup-outranked-rolled-back-tag.md).
Its format 3 backups are today's without the newer fields.

| Run | Result |
|---|---|
| 480 histories of files | All passed. |
| 100 of images | Two kept one image more than the model, which lacks the documented case of an index that lists only referrers. |
| 600 of restores | Four failed by the model's own timing: it started an age at the end of a slow restore, or overlapped that with a pass. They pass since its correction. |
| 360 more of restores | All passed. 46 had to be repeated, because the disk of the test machine was full. |
