# A crash turned a damaged header into a lost blob

**Found by** the simulation, with seed 605104: "an acknowledged save depends on one machine".

**Symptom.** A host confirmed a blob for a duplicate, and after a power cut at that instant would have reported it as missing.

**Cause.** Bit rot had hit the header at the end of the blob's file, which then moved into an extent. No read, scrub or `fsck --verify` uses that
header, so the blob counted as a copy. At the instant of the save, the extent had got its index but the catalog lacked the new length. While a
length is unexpected, a presence check and the rescan trusted the headers alone. A later pass over the corrupt blobs would have cleared the mark.

**Fix.** If a header is damaged, both hash the record before they call it lost. That costs one reading of such a record, and one block of an erased one.

**Wrong guesses.** The seed's truncated extents and its restart were unrelated. The error said "file does not exist", which suggested a missing
sync of the directory; it says that for an erased record too.

**Test.** `TestDamagedHeaderLosesNoIntactRecordInACrash`. The seed passes with the fix, but takes another course before the save, so it proves nothing.
