# A forced recovery committed a deposed leader's `Reclaim`

**Found by** the simulation, in 1 of 600 seeds with a forced recovery.

**Symptom.** The index entry of an acknowledged file was gone, although a survivor had it.

**Cause.** The survivor had led the index shard and was cut off, so its successor got the file's ref. The watermark passed, and the old leader logged
a `Reclaim` for what was an unreferenced entry in its rows. That could never commit, until the recovery committed its whole log.

**Fix.** After the wait for the watermark, the task confirms the shard's leader by a linearizable read. Every log with the `Reclaim` then has the refs.

**Cost.** One read for each batch of up to 256 entries.

**Test.** `TestDeposedLeaderLogsNoReclaim`.
