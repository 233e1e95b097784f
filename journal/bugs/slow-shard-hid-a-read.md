# Another shard's slow clocks hid a read from `--since-read` (partly fixed)

**Found by** a model's independent test of [recorded reads](cut-off-node-lost-a-read.md), on real processes. It was no regression of that fix.

**Symptom.** Two of seven hosts were 45 s behind, and were the majority of one namespace shard. Under `--since-read 60s`, up to 17 of 40 files of another shard were
deleted within 43 s of a read, which came 44 s after their save.

**Cause.** A node decides by the time of its last answer from any namespace shard whether a read needs a record. If that lags by about the time since the file's last
use, the use seems recent.

**Fix.** A read is also recorded if the last use is old by the node's own clock.

**Cost.** A node whose clock is ahead by more than a tenth of the age, or an hour, records every read under such a rule.

**Open.** A further independent test showed that a node whose own clock has that lag too still misses the read. The renewal of images uses the same estimate on any node:
6 of 20 tags were deleted within 40 s of a writer's `HEAD` under a rule of 60 s. The time in the link's own answer would end both, and the needless records. That changes
the router's interface for every caller of `EstimateMaxAge`, and was not tried.

**Tests.** `TestReadIsRecordedAlthoughTheEstimateLagsByTheAgeOfTheFile`. `TestSlowReaderRecordsAReadAfterTheAnswerOfASlowShard` is expected to fail.
