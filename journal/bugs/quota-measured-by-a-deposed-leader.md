# A deposed leader's measurement let one node exceed a quota

**Found by** a model's reading of the quota's collector. A model's independent test then showed it on real processes, as an excess or as
a 507 after a delete: in 4 of 14 attempts before the fix, and in 7 of 9 on e20d869.

**Symptom.** After a save of 60 bytes under a quota of 100, the same node admitted another. The shard's old leader was cut off from its
followers, but not from the node that polled it.

**Cause.** A poll accepted the answer of any replica that took itself for the leader. The node then replaced its own count by a total without that save.

**Fix.** The measurements of quotas are linearizable queries.

**Cost.** Each poll also asks the witnesses of each shard under a quota for their terms. The shards under a quota that the collector's own node
leads use ReadIndex, and so are woken by each poll. Neither was measured.

**Test.** `TestDeposedLeaderReleasesNoBytesOfASave`.
