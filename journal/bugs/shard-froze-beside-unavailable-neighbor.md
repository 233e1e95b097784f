# A shard froze for a merge into a neighbor without a quorum

**Found by** a model's independent test of the metadata layer.

**Symptom.** A shard that had its quorum answered 503 from a minute after its left neighbor had failed.

**Cause.** Nothing checked the neighbor before the freeze, which is permanent.

**Fix.** The neighbor must commit a command first.

**Limit.** A neighbor that loses its quorum between that command and the merge, which follows one log entry later, still holds up the frozen
shard. `status` now counts both as unavailable. [Thawing](../shard-merges.md) is not safe, because the merge may have committed.

**Test.** `TestShardDoesNotFreezeBesideANeighborWithoutAQuorum` and `TestFrozenShardIsUnavailableWithItsLeftNeighbor`.

**Why no fix is possible.** A merge moves keys to the hosts of the left shard, so the right one must stop serving before the left one starts. Take the last
message that the right shard sends before it stops. If no answer comes, it cannot tell two cases apart: the left shard lost its quorum before that message,
or it committed the merge, acknowledged writes to those keys, and was then cut off. Serving in the first case means serving in the second, which forks
the keys. A further round only moves that message. The outcome equals that of a merge that completed just before the neighbor failed: the keys are
unavailable exactly as long as the shard that takes them. `TestFrozenShardServesAfterItsNeighborLosesItsQuorum` is expected to fail.

**Second reading.** The argument holds. Moving the right shard to the hosts of the left one first, as other stores do, only hides the case: the same failure then takes
its own quorum. Nor can it serve reads, which would be stale in the second case. `TestFrozenShardServesOnceItsNeighborIsRecovered` shows that its rows return after
the neighbor's restart, after its forced recovery, and after its range is abandoned.
