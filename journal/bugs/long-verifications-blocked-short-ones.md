# Long verifications made other duplicates miss

**Found by** a model's independent test of saves by hash.

**Symptom.** While a host hashed 16 blobs that took 50 s each, 24 of 24 saves by hash of another, intact layer got 404 and uploaded it.

**Cause.** A verification kept one of the host's 16 slots for its whole blob, and the time in the queue counted towards its callers' timeout.

**Fix.** Up to 256 verifications take turns in those slots, for 250 ms or one block each. One that waits holds an open file and no buffer.

**Cost.** Beyond 16 long verifications, all end late instead of some early.

**Tests.** `TestShortVerificationDoesNotWaitForLongOnes`. `TestAwaitedVerificationStaysQueued` now needs 257 blobs instead of 17 to queue one.
