# The blobs of a failed save stay for minutes, not 20 s

**Found by** a model that watched the pending blobs after a storm of 5,000 savers.

**Symptom.** `fsck` listed 14 blobs without an entry for 140 to 150 s. The manual said about 20 s.

**Cause.** Such a blob can be removed only below the watermark, and waited for its routine rise, which [lags by design](../link-first.md).
e20d869 has the same code: its manual gave a figure that no longer held.

**Fix.** A node that finds a blob unlisted two epochs after its seal asks for the watermark at once. The conditions of the removal (rule 2) are
unchanged, and `--reclaim-delay 0s` has always had this timing. A save whose link is fenced now keeps its verification, however short that was.
It used to hash again, and could be fenced again.

**Cost.** In each epoch with an unlisted blob, every namespace shard writes one log entry, which it otherwise does once a minute. A duplicate whose
lookup is older than that blob is fenced, and needs a `Renew` and a second `Link`. A save that needs over 10 to 20 s from its seal to its link may seal again.
The effect on throughput was not measured.

**Rejected.** The coordinator cannot report its failed save instead. A host chooses the ID of a small blob, so after a timeout the coordinator
does not know it, and a crashed one reports nothing.

**Tests.** `TestBlobOfAFailedSaveIsRemovedWithinHalfAMinute`, `TestFencedDuplicateIsVerifiedOnce`.
In `TestSurvivorOfALateCommitRequestsARepair`, the running survivor is now cut off while the `Commit` is delayed, or it would fence it.
