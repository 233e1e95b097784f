# A single full voter received metadata until it exited

**Found by** a model's test of [the fix of the reserve](duplicates-used-the-reserve.md).

**Symptom.** With three hosts, a full one without movable blobs kept logging the saves of the others.

**Cause.** Its replicas had nowhere to move, and one full host must not stop the saves.

**Fix.** With an eighth of its reserve left, a node pauses its namespace and index replicas: they hand over, and drop all Raft traffic. The pause ends when
space returns, when another voter is not alive or is full too, and for a minute when an election makes no progress for 0.6 s. The replicas count as catching up,
so `status` and `ok-to-stop` do not rely on them. A new host takes them over.

**Cost.** Paused replicas apply no deletes, so their own rows do not shrink. After a second failure they first catch up, which can still fill the disk.

**Fault of the first version,** found by a model's independent test of it. Any pre-vote request ended the pause, and each split causes one
(`TestOnlyAFailingElectionEndsThePause`).

**Test.** `TestSingleFullVoterWithoutBlobsGetsNoFurtherMetadata`, `TestFullVoterReplicatesOnceTheQuorumNeedsIt` and `TestReplicasOfAFullVoterMoveToANewHost`.
