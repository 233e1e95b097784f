# A truncated log lowered `FORMAT` below the version of the replicas

**Found by** seed 5003055 of the simulation, at dddcb7b7.

**Symptom.** A node ran replicas of version 5 while its `FORMAT` said 4, which the previous release would have opened. That lasted until it joined again.

**Cause.** A node without a cluster ID resets its format, because it may have crashed while it entered a cluster. This one had joined
a second before its first write-ahead log was truncated. That removed the ID, but not its replicas: Pebble ingests their snapshots past the log.

**Fix.** A node that stores a replica keeps its format. It would still enter another cluster if its `--join` named one.

**Test.** `TestNodeThatLostItsClusterIDKeepsTheFormatOfItsReplicas`.
