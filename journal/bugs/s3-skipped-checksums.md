# The checksums of a skipped body were neither verified nor stored

**Found by:** a model's independent test of the S3 API.

**Symptoms:** A duplicate's wrong CRC32 was accepted, and its right one was lost. A duplicate multipart upload with a full-object
checksum got `InvalidRequest`.

**Cause:** A duplicate was linked by its SHA-256 alone.

**Fix:** The node computes the declared checksum from the stored content, and caches it. After a mismatch or a failed read it
takes the body.

**Cost:** One read of the content for each node and algorithm, unless that node received the upload. A content that takes over 20
s to read is uploaded.

**Tests:** `api/s3/stored_checksum_test.go`.

**Rejected:** Never skipping a body with a CRC: awscli and boto3 send one by default, so they would upload every duplicate.
