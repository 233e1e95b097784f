# An earlier version of a tag dated the newest tags of an old backup

- **Found by:** A model's independent test of the fixes to restores.
- **Symptom:** A standby received a second backup of disk format 3, in which the tag `stable` had moved. `--keep-last` then deleted the
  newest tags. Also, an overwrite of a tag with an estimated time made that time exact, and the tag displaced a newer one.
- **Cause:** A tag was dated before the cluster's version of its successor in the backup, which can be an earlier version. The overwrite
  kept the current time without the record that it is an estimate.
- **Fix:** The tags of an old backup are dated just before its start, whatever the cluster has, and displace only each other. A tag that
  keeps its time also keeps that record.
- **Cost:** Only tags that are newer than the backup displace its tags, and `image ls` may list them as newer than they are.
- **Failed attempts:** Matching successors by name and manifest, and [then by name](old-backup-outranked-rolled-back-tag.md).
- **Tests:** `estimate_overwrite_test.go`. `TestRestoresMatchModel` now judges deletes by the true order of the pushes.
