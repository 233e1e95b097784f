# The blobs of a failed save stay for minutes, not 20 s

**Found by** a model that watched the pending blobs after a storm of 5,000 savers.

**Symptom.** `fsck` listed 14 blobs without an entry for 140 to 150 s. The manual said about 20 s.

**Cause.** Such a blob can be removed only below the watermark, which [lags by design](../link-first.md).

**Open.** No fix was built. A lag of one epoch would come close to the figure, but it fences every save that takes longer than that from
its lookup to its link, such as the verification of a large duplicate. No data is at risk, and the space returns within the promised
10 minutes. The manual now gives the real time.

**Test.** `TestBlobOfAFailedSaveIsRemovedWithinHalfAMinute`, an expected failure.
