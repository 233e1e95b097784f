# An S3 retry with a refreshed token applied twice

**Found by** a model's reading of the S3 front end, and reproduced only in process.

**Symptom.** The second attempt of one PutObject or DeleteObject undid a later write, if it was signed with another derived token.

**Cause.** The idempotency key included the ID of the derived token, and an SDK may refresh its credentials between attempts.

**Fix.** The key names the stored token or OIDC rule from which the token is derived. Invocation IDs are random, so those of its jobs do not collide.
Native keys keep their scope, because clients choose them.

**Cost.** With a derived token, attempts before and after the upgrade from format 3 have different keys.

**Test.** `TestAttemptWithARefreshedTokenUndoesNoLaterWrite`.
