# A stale entry confirmed a deleted blob of an old disk

**Found by** seed 5000282 of the simulation, at d9c44d8c.

**Symptom.** `fsck` reported one orphaned blob until the next audit, which is a day later. No file was affected.

**Cause.** An entry of any age confirms a pending blob, because the command that unlists a blob also queues its deletion. That fails after a
rollback, when the deletion has already been delivered. The audit of the start saw the blob as unlisted, and skipped it because it was pending.
Half a second later, the resolution of pending blobs confirmed it from a stale answer. The node's own replica had not given it, which leaves a
deposed leader.

**Fix.** Only a linearizable lookup confirms a blob whose epoch is not after that of the node's start. A blob of an epoch that the
old disk had not yet stored can still wait for the next audit.

**Test.** `TestStaleEntryDoesNotConfirmARestoredBlob`. Two earlier tests passed without the fix. One restored a whole disk, whose replica answers
nothing until it has recovered. The other isolated the node, where the probe for late listings fails before the confirmation.
