# A 507 revealed the usage of an inherited quota

**Found by** a model's independent test of the clients.

**Symptom.** The message of a refused save gave a job's token the exact usage of a parent prefix, which `du` hides from it.

**Cause.** The quota guard did not know the request's token.

**Fix.** The message has the usage only if the token can read the whole prefix. Whether a save fits is still visible, as it must be.

**First attempt.** It covered only the early check of an upload, because a save waits for its quota under another trace.

**Regression.** Concurrent pushes of one manifest came to share a refusal, with its text. A shared one now omits the usage.

**Tests.** `TestRefusalHidesTheUsageOfAnInheritedQuota`, `TestConcurrentPushesShareARefusalByTheQuota`.
