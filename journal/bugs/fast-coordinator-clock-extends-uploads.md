# One fast clock kept unfinished uploads for too long

**Found by** a model's independent test of the fixes to clocks. e20d869 has the bug too.

**Symptom.** A layer that was pushed without a manifest, through a node whose clock was a year ahead, stayed for that year. No data was lost.

**Cause.** The coordinator computed the expiry by its own clock, and the shard [corrected only one that was behind](slow-coordinator-clock-expired-uploads.md).

**Rejected.** The same correction in the other direction would lose data: parts, chunks and markers inherit the expiry of their
upload, which another node may have dated correctly, and would expire at once.

**Fix.** A new link carries [a lifetime instead of an expiry](clock-step-lost-multipart-uploads.md), and an inherited expiry is never corrected.

**Tests.** `TestFastCoordinatorClockExtendsNoLifetime`, `TestWrongClockOfTheFrontEndChangesNoUploadOrLease`.
