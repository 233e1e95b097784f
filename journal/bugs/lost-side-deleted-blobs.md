# Hosts that had joined the lost side deleted a survivor's blobs

**Found by** a model's independent test of the operator's commands.

**Symptom.** After a partition healed, up to three quarters of the survivor's replicas were gone while `status` was healthy. One crash then made files unreadable.

**Cause.** The other side had replaced those blobs and queued their deletion. Its new hosts were not declared lost, and their index leaders delivered the
queue before they found their shards superseded.

**Fix.** A deletion carries the generation of its index shard, and a node that knows a newer one refuses it.

**Test.** `TestLostSideDeletesNoBlobOfASurvivor`.
