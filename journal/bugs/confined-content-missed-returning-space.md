# Content stayed in one zone after space returned in another

**Found by** a model's independent test with random sizes and fill levels.

**Symptom.** A file that had not fitted the second zone never moved there. `fsck` failed, and `status` was healthy.

**Cause.** A regression of [the check for space](repair-retried-a-full-ssd.md). A move now depends on the blob's size, but confined content was checked
again only when a node crossed 2% of free space.

**Fix.** A node remembers the largest blob that awaits space, and audits its placement when a destination with less gains some. While one waits, each start audits too.

**Test.** `TestConfinedContentMovesOnceItFitsAnotherZone`.
