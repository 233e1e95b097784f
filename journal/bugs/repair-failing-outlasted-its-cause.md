# `repair_failing` outlasted its cause

**Found by** a model's independent test of the documented caveats.

**Symptom.** The problem stayed for about 50 s after the files whose encodings failed had been deleted.

**Cause.** Only a success of the same content cleared a repeated failure.

**Fix.** Any successful conversion looks that content up, and clears the failure if it needs no conversion any more.

**Test.** `TestFailedConversionOfDeletedContentIsForgotten`.
