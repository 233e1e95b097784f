# Hosts that had joined the lost side deleted a survivor's blobs

**Found by** a model's independent test of the operator's commands.

**Symptom.** After a partition healed, up to three quarters of the survivor's replicas were gone while `status` was healthy. One crash then made files unreadable.

**Cause.** The other side had replaced those blobs and queued their deletion. Its new hosts were not declared lost, and their index leaders delivered the
queue before they found their shards superseded.

**Fix.** A deletion carries the generation of its index shard, and a node that knows a newer one refuses it.

**The same cause lost files permanently.** That side's namespace leaders delivered the releases of its deletes to the real index, which reclaimed
content that still had links. Every request of a leader's task now names its shard and generation. A node that knows a forced replacement
answers only with that descriptor. This covers releases, acquisitions, audits, repairs and the watermark alike.

**Cost.** Such requests carry the first key of their shard.

**Test.** `TestLostSideDeletesNoBlobOfASurvivor` and `TestLostSideReleasesNoRefOfTheSurvivors`.
