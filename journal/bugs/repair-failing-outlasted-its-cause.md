# `repair_failing` outlasted its cause

**Found by** a model's independent test of the documented caveats.

**Symptom.** The problem stayed for about 50 s after the files whose encodings failed had been deleted.

**Cause.** Only a success of the same content cleared a repeated failure.

**Fix.** Each pass of a converter looks that content up, and clears the failure if it needs no conversion any more.

**First attempt.** A lookup after each successful conversion did not help, because the third replicas of small files are copied in batches.

**Test.** `TestFailedConversionOfDeletedContentIsForgotten`.
