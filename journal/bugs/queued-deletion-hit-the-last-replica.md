# A queued deletion removed the last replica

**Found by** a model's independent test of forced recovery, on real processes.

**Symptom.** A host was dead, and its replicas were replaced. Two other hosts were then lost, and the first returned. `recover resume` deleted its replicas, and
with them 21 of 600 files.

**Cause.** The deletion was safe when it was queued, and nothing checked that again at its delivery.

**Fix.** The index leader looks up each entry before it delivers, and probes the listed blobs of content that has refs. The row waits while too few are confirmed.
The holder's audit then [restores the content](resume-deleted-unlisted-last-copies.md).

**First version.** It judged by liveness, to spare the probe. In a test, two running nodes had lost the listed replicas, and the deletion removed the third when its node returned.
A model's independent test on real processes lost 13 files in that way.

**Cost.** One batch of lookups in the leader's own shard for each batch of deletions, and one batch of probes for each host if they follow an encoding, a move or a trim.

**Limit.** The probe hashes nothing. A holder that was only cut off, and has not restarted, keeps its copy but restores the content only in its next audit.

**Tests.** `TestQueuedDeletionSparesTheLastReplica`, `TestQueuedDeletionWaitsWhileRunningNodesLackTheListedReplicas`.
