# `node remove` removed a dead node that had the last copies

**Found by** a model's review of [the check for inherited blobs](removal-released-inherited-blobs.md), and then by tests.

**Symptom.** A dead node had the only blobs of unreadable files: inherited from its former ID, unlisted by a forced recovery, or replaced by copies that were then lost.
The command answered that it was removed, although the manual says that nothing depends on such a node. On its return it exited, and advised an empty data directory.

**Cause.** Only a node that answers was asked for such blobs. A dead one was presumed to have lost its disks, which only `declare-lost` states.

**Fix.** A node that does not answer is not removed while reclamation is suspended, the index lists too few blobs of any content on nodes that are alive, or
a probe finds content with a queued repair unreadable. The error names the remedies. The same holds for the ban of a displaced node.

**First version.** It relied on `content_lost` instead of the probe. A model's independent test on real processes removed the node in the 20 s after `fsck`, and after a restart of
the index leader, in which that is not reported yet.

**Cost.** The query of `ok-to-stop`, and a probe for each queued repair. With over 16,384 of those, the removal waits. While any file is lost, the removal of a dead node takes `declare-lost`, even if it never had that file.

**Rejected.** Waiting until the index lists no dead node would delay each removal by the repair of all others.

**Limit.** Damage that no read, audit or `fsck` has found yet does not delay the removal.

**Tests.** `TestDeadHolderOfInheritedBlobsIsRemovedOnlyAfterTheirReplacement`, `TestDeadNodeIsRemovedAfterAForcedRecoveryOnlyIfDeclaredLost`,
`TestDeadNodeIsNotRemovedWhileTheHoldersOfAFileAreSuspect`, `TestDeadNodeIsNotRemovedWhileAQueuedRepairHasNoSource`.
