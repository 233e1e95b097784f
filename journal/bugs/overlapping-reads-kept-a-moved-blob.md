# Overlapping reads kept the old position of a moved blob

**Found by** a model's review of the code.

**Symptom.** While reads of a blob never paused, its old file stayed allocated after a move, and was still read.

**Cause.** Each read shared the open reader of the previous one.

**Fix.** A read shares a reader only if the catalog still names its position, or if the blob was deleted. That costs one catalog lookup for
each block.

**Test.** `TestOverlappingReadsFollowAMovedBlob`.
