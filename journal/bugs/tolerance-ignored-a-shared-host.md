# One failure was "tolerated" while both replicas shared a host

**Found by** a model's independent test of the operator's commands.

**Symptom.** After the correction of a node's `--host`, `status` reported the expected tolerance until the replicas had moved apart.

**Cause.** Index leaders derive the tolerance from the schemes, and read entries only for nodes that are down.

**Fix.** While a host reports misplaced content, each of its further nodes lowers the tolerance by one. The figure can then be too low, but not too high.

**Test.** `TestReplicasOnOneHostTolerateNoFailure`.
