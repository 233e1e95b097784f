# Backups and restores dropped S3 headers

- **Found by:** A model's independent test of backups.
- **Symptom:** `restore --overwrite` without `admin` rewrote unchanged files without their headers. A path that changed
  twice during a backup was recorded without them.
- **Cause:** `--overwrite` compared nothing. The backup fell back to the attributes of a `GET`, which lack the headers.
- **Fix:** A restore overwrites only after it has found a difference. A read can return all attributes of its version.
- **Cost:** Each overwritten file takes two more requests.
- **Tests:** `TestRestoreWithoutAdminKeepsTimesAndUnchangedFiles`, `TestPathThatAlwaysChangesKeepsItsHeaders`.
- **Notes:** The first fix repeated the read until it matched a listing, which a path that always changes never does.
