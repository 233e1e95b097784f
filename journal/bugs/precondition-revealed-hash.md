# A failed condition revealed the SHA-256

**Found by** a model's independent test of S3 clients.

**Symptom.** A token with only `write` or `delete` got the stored hash in the message of a 412.

**Cause.** The namespace's error named it.

**Fix.** The error names only the condition.

**Cost.** None.

**Test.** `TestOutcomesOfInterleavedWrites`.
