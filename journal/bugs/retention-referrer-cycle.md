# Retention never deleted an index whose subject is its child

**Found by:** a model's independent test of the connectors.

**Symptom:** `--dry-run` listed both manifests, and no pass deleted them.

**Cause:** The child waited for its parent, and the parent for its subject.

**Fix:** A referrer, or a referrer tag, does not wait for a subject that it reaches itself.

**Cost:** None.

**Tests:** `TestRetentionDeletesAnIndexWhoseSubjectIsItsChild`, `TestRetentionMatchesModel`
