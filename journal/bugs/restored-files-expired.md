# Retention deleted what a restore had just saved

- **Found by:** A model's independent test of the documented caveats.
- **Symptom:** A restore exited with 0. A restored or existing rule then deleted the files, at once or at an arbitrary
  time within one age.
- **Cause:** Restored files kept their ages, and scans are scheduled on the assumption that no new link is old.
- **Fix:** The age starts at `File.Restored`. A restore also leaves out, and reports, a policy that would delete existing
  data, and a rule that was removed from the backup's own cluster if restored data is beyond its age. Older backups do
  not name their cluster.
- **Cost:** Restored files stay for one more age. A rule over data that the backup lacks needs `--overwrite` or
  `retention set`.
- **Tests:** `TestRestoredFileExpiresOneAgeAfterItsRestore`, `TestRestoreSetsNoPolicyThatDeletesExistingData`,
  `TestRemovedRuleStaysRemovedIfItWouldDeleteRestoredFiles`.
- **Notes:** One reproduction expected a restored old file to be deleted within 20 s. The fix contradicts that on
  purpose: the file is deleted one age after its restore.
