# One fast clock keeps unfinished uploads for too long

**Found by** a model's independent test of the fixes to clocks. e20d869 has the bug too. It is open.

**Symptom.** A layer that was pushed without a manifest, through a node whose clock was a year ahead, stayed for that year. No data is lost.

**Cause.** The coordinator computes the expiry by its own clock, and the shard [corrects only one that is behind](slow-coordinator-clock-expired-uploads.md).

**Considered, not tried.** The same correction in the other direction would lose data: parts, chunks and markers inherit the expiry of their
upload, which another node may have dated correctly, and would expire at once. The front ends must instead compute each new expiry from the
cluster's time, or mark the inherited ones.

**Test.** `TestFastCoordinatorClockExtendsNoLifetime` is expected to fail.
