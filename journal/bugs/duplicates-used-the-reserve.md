# Duplicates used the reserve of a full cluster

**Found by** a model's independent test of content storage.

**Symptom.** A full cluster kept accepting duplicates, until their metadata had filled the file systems. Nodes exited, some again at each
start, and nothing could be read or deleted.

**Cause.** Only blobs respected `--reserve`.

**Fix.** A node reports a *low reserve* once a quarter of it is used. The balancer moves its shard replicas to hosts with space, and a save
gets 507 while the quorum of its namespace or index shard depends on such a node. A refusal's log entry omits the attributes. It costs two
lookups in the shard map for each save.

**First attempt.** With the refusal alone, one node still ran out of space after 16 MB of metadata: its write-ahead logs had grown by most of
the reserve of 256 MiB. Memtables, and so those logs, are now smaller on file systems below 16 GiB.

**Rejected.** A refusal for any one full voter would let a single full host stop all saves. Such a node instead moves blobs out of `--data`, until
the others are full too. It can still fill its disk and exit if it has no blob that can move, while the majority serves.
`TestSingleFullVoterWithoutBlobsGetsNoFurtherMetadata` shows that, and is expected to fail.

**Reverted attempt.** With an eighth of its reserve left, a node paused its replicas while no quorum needed them. That passed the test, but a model's
independent test on real processes showed it to be worse. The node missed a log that would have fitted, and after another host's crash needed a snapshot that
did not, so deletes failed. It also missed the deletes that would have freed its space, and did not become ready after a restart.

**What the exit costs.** On three real processes, one with 400 MiB, 68,000 paths with large attributes filled that node, and all were saved. It exited again
at each start, also after all were deleted, because it must flush its write-ahead log first. With 64 MiB more it started, installed snapshots and had 350 MiB free. An empty data directory also made the cluster healthy.
Until then, the shards have two running voters, and wait if one of them restarts.

**Considered again: a 507 once one voter that cannot move has reached its last reserve.** The node would stay up, and deletes would free it. But anything that
fills one host's disk, such as another program's log, would stop all saves until an operator acts, while the crash of that host stops none. The manual promises saves
while two hosts have space. Today's outcome is that of a failed host, and needs a second fault to become an outage, so it stays.

**Also considered: a ballast file that a start releases.** A supervisor restarts the node at once, and the log that it has missed uses that space before anyone has deleted a file.

**Limits.** The flag travels through the control shard, so it does not change without that quorum.

**Recorded refusals.** An independent test then filled the reserve with the results of 1.27 million refused, keyed saves.
[A budget](refusals-under-a-low-reserve.md) now bounds them.

**Test.** `TestSavesLeaveTheReserveToDeletes`, `TestNodeWithALowReserveMovesBlobsAway` and `TestWriteAheadLogsFitTheReserveOfASmallDisk`.
