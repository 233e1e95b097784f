# A native copy with new metadata erased the headers of an S3 object

**Found by** a model's independent test of the front ends. e20d869 has the bug too.

**Symptom.** A copy onto itself that set `X-Amz-Meta-*` removed `Content-Encoding`, `Cache-Control` and the checksums, which only `admin` can set
through the native API. Clients then got gzip bytes as text.

**Cause.** User metadata and those headers share one map, which the request replaced whole.

**Fix.** A native copy replaces only the user metadata. An S3 copy with `REPLACE` still replaces the headers too, as in S3.

**Cost.** The kept headers count against the 8 KiB of the copy.

**Test.** `TestCopyWithNewMetadataKeepsTheStoredHeaders`.
