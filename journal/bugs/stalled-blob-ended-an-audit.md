# One stalled blob ended `fsck --verify` and all compactions of its node

**Found by** a model's review of [the timeout of background reads](hung-read-stopped-erasure.md), and then by tests.

**Symptom.** `fsck --verify` listed the node as unreachable, and missed a corrupt blob behind the stalled one. If the `stat`, the `open` or the read of a fragment's trailer
hung, it never returned. While the stalled blob's segment was due, no other segment was compacted.

**Cause.** The audit returned at the first timeout, only the reads of an open blob had one, and each round of compaction chose the same segment again.

**Fix.** Those three operations have the timeout too. The audit lists a stalled blob under `corrupt_blobs`, without a mark, and continues. After 16 it fails as before,
since each holds a thread. Compaction omits the segment until the read returns.

**First version.** Each check of a blob repeated its hung `stat`. In a model's independent test on real processes, `fsck` then timed out after the audit and gave no report.
Such a check now fails at once (`TestPresenceCheckDoesNotRepeatAStalledStat`). A read that always took 35 s had returned before the next round of compaction, and failed each.
That round now follows at once (`TestReadThatAlwaysOutlastsItsTimeoutStopsNoOtherCompaction`). Two such segments still took turns, so a segment that has
timed out once is now compacted only while no other is due (`TestTwoSlowSegmentsStopNoOtherCompaction`). A further test showed that their failures still
skipped the compaction of slack and the compression, which now follow a stalled read too (`TestTwoSlowSegmentsKeepNoSlackOfOthers`).

**Cost.** A goroutine for each `stat` of an audit, and for each `open` of background work under `--data`.

**Limit.** The `stat` of a probe, the reads of clients and the operations on directories have no such timeout. Their callers have their own, or the whole file system hangs.

**Tests.** `TestVerifyingAuditContinuesAfterAStalledBlob`, `TestVerifyingAuditReportsAFragmentWhoseTrailerHangs`, `TestStalledBlobDelaysOnlyTheCompactionOfItsSegment`.
`TestAuditEndsIfAllReadsHang` guards the bound.
