# A restore without `--overwrite` moved tags back

- **Found by:** Two models' independent tests of backups.
- **Symptom:** A tag that was pushed during the restore, or whose manifest was lost, named the backup's image
  afterwards.
- **Cause:** The restore read the tag, took a lost manifest for an absent tag, and wrote without a condition.
- **Fix:** The push is conditional on the tag's absence.
- **Tests:** `TestRestoreKeepsTagThatIsNewOrUnreadable`.
