# A node that was cut off after a read lost its record

**Found by** a model's independent test of histories, as a lead from reading the code, and reproduced in process. e20d869 has the bug too.

**Symptom.** Under `--since-read` with an age of a minute, a file was deleted less than a minute after a read. The reading node had been cut off just after it.

**Cause.** In the first half of a file's life, the record was queued for a second. A node that then stayed cut off until the expiry could not write it. A crash
or a full queue lost it too, though the manual admitted only the crash.

**Fix.** Every read that needs a record waits for it, as those in the second half did. The queue and its flush at a stop are gone. The wait has the usual timeout
of a command instead of 2 s, so that slow writes delay reads and do not fail them.

**Rejected.** To answer after a failed record, and retry later, would still lose the reads that are in progress when a partition begins.

**Regressions.** A model's independent test of this fix found two. Each concurrent reader of one file sent its own record, so with commits of 150 ms about half of
5,000 readers got 503. They now share one for each node. And a last use in the future, from a fast clock, makes every read a write that changes nothing, until that time.

**Reverted repair.** A future last use needed no record. A further test set the majority of one shard's clocks 20 minutes behind. Its answers made the last uses in
other shards appear to be in the future, so retention deleted up to 42 of 100 files just after their reads. The writes are the lesser cost, and stay.

Such a shard can also hide a read [if its lag equals the file's age](slow-shard-hid-a-read.md).

**Cost.** Under such a rule, a file's first read in each tenth of the age, or each hour if that is less, waits for one write to the log, and gets 503 without it.
On three nodes of a busy machine, such a read of 1 kB took 4.1 to 4.9 ms at the median instead of 0.9 to 1.5 ms. Other reads are unchanged.

**Tests.** `TestReadCountsAlthoughItsNodeIsCutOffAfterIt`, `TestReadCountsAlthoughItsNodeCrashesAfterIt`, `TestConcurrentReadersOfAFileShareARecord`,
`TestReadOfAFileWithAFutureLastUseIsRecorded`.
