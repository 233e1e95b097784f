# Restored data displaced newer data under `--keep-last`

- **Found by:** A model's independent test of backups.
- **Symptom:** Restored tags ranked as the newest, so a rule deleted images that were in no backup. Untagged images,
  files restored without `admin`, and files from the trash had the same fault.
- **Cause:** They all got the time of the restore.
- **Fix:** Backups record the times of tags and manifests, and every restore sends the old times. That needs only
  `write`, because an old time no longer hastens expiry. The tags of an old backup are dated before its start, and
  before their successors in the cluster.
- **Cost:** A token with `write` can choose a past modification time. Old backups have [no order of untagged images](old-backup-ranked-untagged-images.md).
- **Tests:** `TestRestoredImagesKeepTheirRanks`, `TestRestoreWithoutAdminKeepsTimesAndUnchangedFiles`,
  `TestRestoredDirectoryDisplacesNoNewerOne`.
