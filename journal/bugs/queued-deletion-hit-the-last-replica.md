# A queued deletion removed the last replica

**Found by** a model's independent test of forced recovery, on real processes.

**Symptom.** A host was dead, and its replicas were replaced. Two other hosts were then lost, and the first returned. `recover resume` deleted its replicas, and
with them 21 of 600 files.

**Cause.** The deletion was safe when it was queued, and nothing checked that again at its delivery.

**Fix.** The index leader looks up each entry before it delivers. The row waits while the content has refs, and the nodes that are alive have too few listed blobs.
The holder's audit then [restores the content](resume-deleted-unlisted-last-copies.md).

**Cost.** One batch of lookups in the leader's own shard for each batch of deletions.

**Limit.** It judges by liveness, since a probe for each deletion would burden every encoding. It does not see a listed blob that a running node has lost.

**Test.** `TestQueuedDeletionSparesTheLastReplica`.
