# Another shard's slow clocks hid a read from `--since-read`

**Found by** a model's independent test of [recorded reads](cut-off-node-lost-a-read.md), on real processes. It was no regression of that fix.

**Symptom.** Two of seven hosts were 45 s behind, and were the majority of one namespace shard. Under `--since-read 60s`, up to 17 of 40 files of another shard were
deleted within 43 s of a read, which came 44 s after their save.

**Cause.** A node decides by the time of its last answer from any namespace shard whether a read needs a record. If that lags by about the time since the file's last
use, the use seems recent.

**First fix.** A read was also recorded if the last use was old by the node's own clock. A node whose clock was ahead then recorded every read. A further
independent test showed that a node whose own clock has the lag too still missed the read. The renewal of images used the same estimate on any node: 6 of 20 tags
were deleted within 40 s of a writer's `HEAD` under a rule of 60 s.

**Fix.** Each answer already had its shard's time. The router now returns it with the call, and a link carries it as `core.File.Clock`. The node-wide estimate of the
latest time is gone, so no caller can use it. It changes no format. Two more comparisons had the same fault: the age of a registry's intent used the local clock,
and a pass over a repository judged the tags of one shard by the clock of another.

**Tests.** `TestSlowReaderRecordsAReadAfterTheAnswerOfASlowShard` and `TestTagAgesByTheClockOfItsOwnShard`.
