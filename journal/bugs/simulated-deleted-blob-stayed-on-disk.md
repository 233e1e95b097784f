# A deleted blob was not erased in the simulation (open)

**Found by** seed 1407462, at abe1e52. It replays.

**Symptom.** "timeout until deleted blobs are erased": after 5 simulated minutes, a node had 5 blobs in its catalog and 6 in its files. Its `--disk` had been full
earlier in that round.

**Cause.** Not established. The seed fails in the same way without that commit's change to the collector.

**Attempts.** None.

**Test.** `make replay SEED=1407462`, at that commit. No Go test shows it.
