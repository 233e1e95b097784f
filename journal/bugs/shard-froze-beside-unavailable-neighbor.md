# A shard froze for a merge into a neighbor without a quorum

**Found by** a model's independent test of the metadata layer.

**Symptom.** A shard that had its quorum answered 503 from a minute after its left neighbor had failed.

**Cause.** Nothing checked the neighbor before the freeze, which is permanent.

**Fix.** The neighbor must commit a command first.

**Limit.** A neighbor that loses its quorum between that command and the merge, which follows one log entry later, still holds up the frozen
shard. `status` now counts both as unavailable. [Thawing](../shard-merges.md) is not safe, because the merge may have committed.

**Test.** `TestShardDoesNotFreezeBesideANeighborWithoutAQuorum` and `TestFrozenShardIsUnavailableWithItsLeftNeighbor`.
