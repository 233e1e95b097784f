# A forced recovery left a shard that lost its quorum a moment later

**Found by** the simulation, once it read the survivors' rows before adding hosts.

**Symptom.** `declare-lost` succeeded, and one shard stayed without a leader.

**Cause.** The shard had two of its three voters, so it was kept. Their log held the uncommitted promotion of a lost learner. They committed it,
and were then two of four.

**Fix.** An inventory includes the descriptors that the unapplied membership changes would give. The recovery continues until no such one
lacks a quorum, and so forces the shard if the change commits.

**Test.** `TestRecoveryAwaitsAPendingPromotionOfALostNode`.
