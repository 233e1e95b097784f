# A completion accepted a wrong checksum

**Found by:** a model's independent test of the S3 API.

**Symptoms:** An object was saved although its declared CRC32 differed from its bytes.

**Cause:** For a part that was uploaded without a checksum, the value came from the client's own part list.

**Fix:** The completion reads such a part and computes the checksum.

**Cost:** One more read of those parts.

**Tests:** `TestCompletionVerifiesPartsThatHadNoChecksum`.
