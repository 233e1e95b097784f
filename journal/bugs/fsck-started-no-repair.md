# `fsck` reported a missing blob, and started no repair

**Found by** a model's reading of the code, and then by a test.

**Symptom.** Each run reported the same `missing_blobs` and `under_replicated`, until the node's next audit.

**Cause.** `fsck` caused repairs only by marking blobs as corrupt, which is impossible for one that the catalog lacks.

**Fix.** It queues the repair of each content that lacks a listed blob, with one batch for each page of entries. If a shard refuses that, the report
still completes, and the audit finds the rest.

**First version.** Every run queued repairs. The simulation and many tests poll that check until the cluster has converged, so it would have hidden a broken audit.
Only the operator's command queues them now.

**Test.** `TestMissingBlobIsRepairedAfterTheCheck`.
