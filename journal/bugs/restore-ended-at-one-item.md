# One item ended a restore

- **Found by:** A model's independent test of backups.
- **Symptom:** A full quota, a concurrent delete, an unreadable object, an unavailable layer, a `link` grant for another
  prefix or a damaged earlier summary ended every run.
- **Cause:** Only a short list of errors counted as the failure of one item.
- **Fix:** Any refusal by the cluster, a timeout while it is ready, and any error of one object are reported, and the
  run continues. A deleted path is saved again, and a forbidden link is uploaded.
- **Tests:** `TestRestoreContinuesAfterAFullQuota`, `TestRestoreSavesPathThatIsDeletedBeforeItsComparison`,
  `TestUnreadableObjectsAreReported`, `TestRestoreContinuesAfterAnUnavailableItem`,
  `TestRestoreUploadsDuplicatesWhereItsTokenCannotLink`.
