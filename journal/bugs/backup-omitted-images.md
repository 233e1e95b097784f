# Backups omitted images that could be saved

- **Found by:** Two models' independent tests of backups.
- **Symptom:** An index that lost a child under disk format 1 failed every backup. An image with a lost manifest was
  left out although the target had all its bytes.
- **Cause:** Every child was required, and a manifest was read only from the cluster.
- **Fix:** The record names the absent children, and the restore declares them. A lost manifest is read from the target.
- **Tests:** `TestIndexWithADeletedChildIsBackedUp`, `TestBackupTakesLostManifestFromItsTarget`.
