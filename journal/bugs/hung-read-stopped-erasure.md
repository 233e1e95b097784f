# One hung read stopped all erasure on a node

**Found by** a model's independent test with a file system that hangs on one sector.

**Symptom.** A compaction met a small blob whose read hung. Deleted files then stayed on that node, and `fsck` and its audits never returned.

**Cause.** The compaction read without a timeout while it held the lock that erasure and audits need. The mover held a disk's lock in the same way,
and the compressor, the scrubber and `fsck --verify` each blocked themselves.

**Fix.** These reads under `--data` time out after 30 s, and the blob is avoided until the read returns. The collector then erases in place, the mover and the
scrubber continue with other blobs, and a verifying audit [reports the blob](stalled-blob-ended-an-audit.md). The blob is not marked as corrupt, because a compaction would
then overwrite a copy that may be intact.

**Regression.** A model's test of the fix found that an `EIO` after over 30 s, the default command timeout of Linux, was discarded, so the blob was never repaired.
A read that has timed out now marks the blob when it fails (`TestReadThatFailsAfterItsTimeoutMarksTheBlob`).

**Cost.** A goroutine and a copy in memory for each such read.

**Limit.** The hung blob is replaced only if a save verifies it.

**Tests.** `TestHungReadOfACompactionStopsNoErasure`, `TestHungReadOfAMoveStopsNoOtherMove`, `TestVerifyingAuditReportsAHungReadAndMarksNothing`.
