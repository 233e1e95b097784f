# Files and tags from the trash displaced newer ones

- **Found by:** The model test of restores, and a model's independent test of the fixes.
- **Symptom:** A tag from the trash ranked as the newest for `--keep-last`. So did a file from the trash after a backup and
  its restore. The rule then deleted newer data.
- **Cause:** [A fix](trash-restore-stale-304.md) gave files a new modification time and kept the rank in another field. Its
  exception for tags tested a path that was not set yet, and listings and backups lacked the field.
- **Fix:** The exception tests the command's key. Listings have `rank_time`, and a restore sends it.
- **Tests:** `TestItemsFromTheTrashKeepTheirRanksInABackup`, `TestRestoresMatchModel`.
