# `trash restore` reverted or destroyed files

- **Found by:** A model's independent test of policies.
- **Symptom:** A repeated `trash restore -r --overwrite` brought the bad versions back. After `protect rm`, a restore
  destroyed the current file.
- **Cause:** Nothing marked a path as restored, and only a current policy sent an overwritten link to the trash.
- **Fix:** A restored link has `IsFromTrash`, and `-r --overwrite` skips it. The link command carries
  a fallback trash age of 30 days.
- **Cost:** To undo `-r --overwrite`, each path must be restored singly.
- **Tests:** `TestRepeatedRestoreKeepsTheRestoredVersion`, `TestRestoreTrashesWhatItOverwritesWithoutAPolicy`.
- **Notes:** A mark on the displaced version would miss a deleted path with two versions, whose first restore displaces
  nothing.
