# The links of a batch waited for each other's claim

**Found by** a model's independent test of the core.

**Symptom.** 256 links of one absent content took 17 s.

**Cause.** Each waited for an upload that could not start before the response.

**Fix.** Only the first link of a content takes the claim, and the others follow it without one.

**Cost.** A batch with equal hashes waits for two log writes.

**Test.** `TestBatchDoesNotWaitForItsOwnClaim`.
