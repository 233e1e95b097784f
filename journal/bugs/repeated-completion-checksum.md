# A repeated completion accepted a wrong checksum

**Found by:** a model's reading of the fixes to writes, and reproduced only in a Go test.

**Symptoms:** The completion of a completed upload got 200, whatever checksum it declared.

**Cause:** Only the concatenation compared checksums.

**Fix:** The declared checksum is also compared with the result. That holds only the checksum of the upload's algorithm, so a
repeat's checksums of parts or of another algorithm are not compared.

**Tests:** `TestRepeatedCompletionVerifiesItsChecksum`.

**Regression.** A model's independent test of the clients got `BadDigest` for a correct checksum: an identical immutable object keeps
the checksum of its first save, which may be of another type. The commit now keeps the checksum of its own parts
(`TestCompletionOverAnImmutableObjectVerifiesItsOwnChecksum`).
