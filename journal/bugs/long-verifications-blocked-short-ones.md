# Long verifications made other duplicates miss

**Found by** a model's independent test of saves by hash.

**Symptom.** While a host hashed 16 blobs that took 50 s each, 24 of 24 saves by hash of another, intact layer got 404 and uploaded it.

**Cause.** A verification kept one of the host's 16 slots for its whole blob, and the time in the queue counted towards its callers' timeout.

**Fix.** Up to 256 verifications take turns in those slots, for 250 ms or one block each. The one with the fewest remaining bytes is next, except that each fourth turn goes to the one that has waited longest. One that waits holds
an open file and no buffer.

**Failed attempts.** Equal turns caused a regression, which a model's test of the fix found: of a burst of 128 saves, none linked in time, and before 80 did.
With 12 of the 16 slots exempt from turns, a short verification timed out again. With the fewest bytes always first, a second test starved a larger blob.

**Cost.** A long verification gets fewer turns while shorter ones use all slots.

**Tests.** `TestShortVerificationDoesNotWaitForLongOnes`, `TestLongVerificationEndsBesideContinuousShortOnes`, `TestBurstOfVerificationsEndsSomeEarly`. `TestAwaitedVerificationStaysQueued` now needs 257 blobs instead of 17 to queue one.
