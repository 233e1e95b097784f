# A repeated completion accepted a wrong checksum

**Found by:** a model's reading of the fixes to writes, and reproduced only in a Go test.

**Symptoms:** The completion of a completed upload got 200, whatever checksum it declared.

**Cause:** Only the concatenation compared checksums.

**Fix:** The declared checksum is also compared with the result.

**Tests:** `TestRepeatedCompletionVerifiesItsChecksum`.

**Regression.** A model's independent test of the clients got `BadDigest` for a correct checksum: an identical immutable object keeps
the checksum of its first save, which may be of another type. The commit now keeps the checksum of its own parts
(`TestCompletionOverAnImmutableObjectVerifiesItsOwnChecksum`).

**Further find.** The same test got 200 for a wrong size, and for a wrong checksum of an algorithm that the upload was not created with. Wrong
checksums of parts passed too, and such a request could finish another's interrupted completion. The commit now records its size, and a hash of
the other checksums that it verified. A request is compared with those before it resumes a commit or reports its result.

A wrong size gets `InvalidRequest`. Other checksums get `NoSuchUpload`, as other parts do, even if they are right. That test expected `BadDigest`,
but the parts are gone, and the object may be overwritten. A commit of disk format 3 has no such record, and accepts them for its last hour.
See `TestRepeatedCompletionVerifiesANewChecksum`, `TestRepeatedCompletionVerifiesItsSizeAndParts` and
`TestCompletionWithAWrongChecksumFinishesNoInterruptedOne`.
