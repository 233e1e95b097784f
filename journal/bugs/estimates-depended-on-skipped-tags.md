# The estimated times of tags depended on what a restore skipped

- **Found by:** A model's review of the fixes to restores, and then a test in process.
- **Symptom:** After a whole restore of a backup without times, a second one with `--prefix` or a damaged segment returned the newest tag
  as the oldest, and `--keep-last` deleted it.
- **Cause:** The estimates counted only the tags that a run had restored, but both runs gave them the same source.
- **Fix:** Tags are numbered before the prefix selects them. Those after a damaged segment get a source of their own.
- **Cost:** Up to N more tags stay after a restore with a damaged segment.
- **Test:** `TestEstimatesDoNotDependOnTheTagsThatARestoreSkips`
