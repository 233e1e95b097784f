# A completion got `InvalidPart`, and its delayed attempt applied

**Found by:** a model's independent test of the fixes to writes.

**Symptoms:** Once the part had arrived, an attempt with the same invocation ID overwrote a later save.

**Cause:** Only errors with a class of package `core` can be recorded, and S3's own errors have none.

**Fix:** Refusals of the part list are recorded as `ErrInvalid`, with their S3 code in the message.

**Cost:** One log write for each such refusal.

**Tests:** `TestInvalidCompletionStaysRefused`.
