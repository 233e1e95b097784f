# A restore relied on the suspension of an enclosing prefix

- **Found by:** A model's review of the fixes to restores, and then tests in process.
- **Symptom:** The reported `retention rm` of a suspension let the enclosing rule delete data that another restore had put under it, or
  ended the suspension of paths outside the restored prefix. A repeated restore of an old backup did not report its suspension.
- **Cause:** A suspension counted as the enclosing rule, which deletes nothing.
- **Fix:** A nested rule is compared with the closest rule that is no suspension, and gets its own. The reported command removes only the
  suspension of the restored prefix.
- **Failed attempt:** An independent test found that a rule which the restore itself sets above the suspension was still ignored. Another found a
  regression: if the only enclosing rule was a suspension, the nested prefix got none.
- **Cost:** More suspensions to remove, each of which is reported.
- **Tests:** `nested_suspension_test.go`
