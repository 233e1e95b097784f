# A restore's reports about retention were incomplete

- **Found by:** A model's independent test of [an earlier fix](restore-omitted-nested-rule.md).
- **Symptom:** After `restore --prefix`, the reported command left the suspension in place, and no later restore mentioned it. A restore
  that was killed reported no suspension. None reported that the inherited rule had been shortened.
- **Cause:** The command set only the inherited rule, whose prefix is shorter than the suspension's. Reports followed the data.
- **Fix:** The command also removes the suspension, and each restore of the prefix repeats it. A suspension is announced before it is
  set. A rule that replaces the inherited one and may delete more gets a warning; it is the operator's own, so it applies.
- **Tests:** `restore_inherited_rule_test.go`.
