# A shard waited for an erased disk, and `status` advised nothing

**Found by** the simulation, in 1 of 1,500 seeds.

**Symptom.** A shard with two live voters of three had no leader permanently, and `shards_waiting` was absent.

**Cause.** A restarted replica had completed its handshake, and required log entries that only the third voter had. That voter's disk was then
erased. A replica named the nodes that it waited for only until its handshake was complete.

**Fix.** It also names them while it lacks the required log and has no leader. The seed then reaches the same incident, and passes.

**Test.** `TestReplicaNamesTheVoterThatHasItsRequiredLog`.
