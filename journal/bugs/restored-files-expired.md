# Retention deleted what a restore had just saved

- **Found by:** A model's independent test of the documented caveats.
- **Symptom:** A restore exited with 0. A restored or existing rule then deleted the files, at once or at an arbitrary
  time within one age.
- **Cause:** Restored files kept their ages, and scans are scheduled on the assumption that no new link is old.
- **Fix:** The age starts at `File.Restored`. A restore also leaves out, and reports, a policy that would delete existing
  data, and [a rule that was removed](old-backup-restored-removed-rule.md).
- **Cost:** Restored files stay for one more age. A rule over data that the backup lacks needs `--overwrite` or
  `retention set`.
- **Tests:** `TestRestoredFileExpiresOneAgeAfterItsRestore`, `TestRestoreSetsNoPolicyThatDeletesExistingData`,
  `TestRemovedRuleStaysRemovedIfItWouldDeleteRestoredFiles`.
- **Notes:** One reproduction expects an old file that is restored under an existing rule to be deleted within 20 s, with
  and without its trigger, and now fails on purpose. Its bug was that the time of the delete was arbitrary. A delete at
  once would make such a restore useless, and break the promise that a rule deletes only what was last written more than
  its age ago. The file is now deleted one age after its restore, whatever else changes.
