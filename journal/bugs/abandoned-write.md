# An abandoned write undid the client's next write

**Found by** a model's independent test of the documented caveats.

**Symptom.** A node was cut off for 2 s. Its client timed out and saved a final version elsewhere. After the partition, the first
write replaced or deleted it.

**Cause.** The node checked the client's connection only before the call to the leader. TCP delivered that call later.

**Fix.** The leader returns a command whose path it has written since the last check of the client, and the node [checks
again](../../docs/internals/architecture.md#abandoned-writes). This covers all front ends.

**Cost.** One more round trip without a log write, if another node wrote the path recently or the leader is new. Up to about 300
KiB for each leader. A node cannot see a disconnect that has not reached it; only an idempotency key covers that.

**Rejected.** A deadline only narrows the window. A condition on the path's ref needs a read before every write, misses a save and a
delete of an absent path, and starves the writers of a busy path.

**Test.** `TestAbandonedWriteDoesNotUndoALaterWrite`, `TestWritersOfOnePathDoNotStarve`.
