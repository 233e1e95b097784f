# A save discarded its bytes for replicas that nobody had verified

**Found by** a model that reread the fix for [unfinished verifications](unfinished-verification-confirmed-content.md).

**Symptom.** If the hosts needed over 15 s to hash corrupt replicas, a save was still acknowledged as a duplicate in two cases: the entry
listed 8 replicas, or the save had waited for another upload. Its file could be unreadable.

**Cause.** Both cases assumed that some blobs had just been hashed on arrival, and then trusted all blobs of the entry. 8 replicas can be
hours old, and the awaited upload's blobs can be down or damaged.

**Fix.** A save trusts an unverified blob only if the first [linearizable](deposed-leader-made-old-blobs-trusted.md) answer to that save did not list it. Otherwise it seals its own
bytes. Beside 8 replicas it may not, so it waits for the verification, 1 s more for each MiB, and then fails with 503. A save by hash misses.

**Cost.** Beside 8 replicas of slowly hashed content, a save lasts as long as the hashing instead of 15 s.

**Tests.** `TestUploadIsKeptIfEightUnverifiedReplicasAreCorrupt`, `TestUploadBesideEightUnverifiedReplicasAddsNone`,
`TestWaiterOfASealDoesNotLinkToOlderUnverifiedReplicas`. `TestWaiterOfAClaimLinksToTheUnverifiedUpload` passes without the fix too, and guards
against needless uploads.
