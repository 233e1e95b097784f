# Concurrent `init` created several clusters

**Found by** a model's independent test of the operator's commands.

**Symptom.** Each of several hosts printed a token.

**Cause.** A join address that was inside the same check answered that it had no cluster.

**Fix.** `init` first reserves its own node and all reachable join addresses, in the order of their IDs.

**Cost.** If a node crashes inside `init`, the others refuse `init` for a minute.

**Test.** `TestConcurrentInitCreatesOneCluster`.
