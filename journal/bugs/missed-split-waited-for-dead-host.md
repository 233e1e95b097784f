# A paused node that missed a split waited for a dead host

**Found by** a model's independent test of the metadata layer, and a check of recorded histories.

**Symptom.** Two of three hosts ran and neither had restarted, but the right half of a split had no quorum.

**Cause.** The node got that half as a snapshot, and every replica without a predecessor ran the recovery handshake.

**Fix.** A recovered replica that gives up keys records its range in memory. A later shard that starts in that range is younger than the
process, so no other disk of the node can have voted in it. After a restart, or for a frozen replica, the handshake still runs.

**Test.** `TestRunningVoterThatMissedASplitNeedsNoHandshake`. `TestOldDiskFromBeforeASplitNeedsTheHandshake` guards the other side.
