# With one host down, each shard kept 32 MiB of log in memory

**Found by** a model's independent test of the metadata layer.

**Symptom.** With 32 namespace shards, the survivors passed their memory bound after about 102,000 saves.

**Cause.** The limit applied to each shard alone.

**Fix.** While a node's logs exceed 128 MiB together, each is truncated to an equal share, also if its shard is idle. The same test now
peaks at 373 MiB after 122,400 saves, against 337 MiB with all hosts up.

**Cost.** A host that returns needs snapshots sooner.

**Test.** `TestLogsForADeadVoterShareOneLimit`.

**Fault of the first version,** suspected by a model's reading of it. A share can be less than a busy shard writes during one snapshot, so the follower
found the log truncated and needed the next. A shard is now exempt from its share during a transfer and for 5 s after it, and keeps its
own limit of 32 MiB (`TestLogBeyondItsShareOutlastsASnapshot`). A node sends at most four snapshots at a time.
