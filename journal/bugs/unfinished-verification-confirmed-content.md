# An unfinished verification confirmed corrupt content

**Found by** a model's independent test of the fix for corrupt duplicates.

**Symptom.** A push skipped an image with a corrupt layer if hashing took over 5 s. A save by hash, or a `PUT` with a declared hash, linked to
corrupt blobs after 15 s. A host also dropped a verification that had been queued for a minute, although its caller still waited.

**Cause.** After the timeout, the host's confirmation of the length counted as a verification.

**Fix.** A save then asks for the bytes, and the `HEAD` of a blob misses. Callers that can wait get 1 s more for each MiB: a native save by
hash, and the `HEAD` of a manifest, which ends with 503. Each probe restarts the queue's timeout.

A link after a long verification may be fenced, so its save does not hash again. Two exceptions to the timeout were
[a bug of their own](save-linked-to-unverified-replicas.md).

**Cost.** An S3 client and a batch of hashes upload a duplicate whose hosts need over 15 s. A native save by hash and a writer's
`HEAD` of a manifest last as long as the hashing. Docker, containerd and BuildKit are exempt from the latter: their pulls would time out, and
their pushes check each blob.

**Regression.** A second independent test found that every concurrent pusher then uploaded an intact layer that took 40 s to hash. A blob's `HEAD` and
a mount now wait for up to 50 s (`TestWriterHeadWaitsForASlowlyVerifiedLayer`, `TestLinkWaitsForAVerificationUpToItsLimit`).

The same test found that one hung read delayed a save for the whole timeout, and that the trim then always kept that replica and failed. A host now
confirms no blob whose reading has stalled for 15 s, so repair replaces it (`TestReplicaWhoseVerificationHangsIsReplaced`). A third test found that
16 such readings blocked all others. Up to 128 now give up their slots (`TestStalledVerificationsLeaveTheirSlotsToOthers`). Up to 31 small blobs
that were queued behind one then counted as stalled too, for as long as it hung. They now move to another goroutine (`TestSmallBlobsBehindAStalledOneAreVerified`).

**Recent verdicts.** Beyond 50 s, or 15 s for Docker, containerd and BuildKit, every wave of pushers still uploaded. A host now remembers for a minute
that a verification of 10 s or more found a blob intact. Each request still starts or joins a new one, and only a registry `HEAD` or mount that times out on
it uses the old verdict (`TestSlowVerificationConfirmsLaterRegistryChecks`, `TestUseOfARecentVerdictRepeatsTheVerification`, `TestRecentVerdictConfirmsNoOtherSave`).

The cost is a longer window for unnoticed damage. It was one reading, and is now up to two readings and a minute. A push is skipped wrongly only if so many
blobs are damaged within that window that the content is lost. Damage to fewer is repaired when the new verification ends.

**Open.** The pushers whose `HEAD` times out before the first verification ends still upload (`TestContainerdUploadsNoSlowlyVerifiedLayer`). The surplus is
trimmed. A claim would not help, because its waiters give up after 25 s. Any answer but a miss would rest on a verdict of unbounded age.

**Rejected.** A 404 for an unverified manifest would fail pulls. Verdicts without a short lifetime would hide later damage. Repeating the probe of 15 s does not
end, because the hosts finish in different rounds.

**Tests.** `TestUnfinishedVerificationConfirmsNothing`, `TestSaveByHashWaitsForALongVerification`, `TestWriterHeadConfirmsNoLargeCorruptImage`,
`TestOneVerifiedReplicaConfirmsContentBesideASlowOne`, `TestAwaitedVerificationStaysQueued`.
