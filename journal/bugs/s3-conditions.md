# S3 conditions were ignored, or evaluated before the write

**Found by:** a model's independent test of the S3 API. A checker of request histories found the differing repeats.

**Symptoms:** `s3cmd put --add-header If-None-Match:*` overwrote an object once it used multipart. `If-None-Match` with an MD5
missed an object that arrived during the upload. Repeats of one invocation differed for conditional deletes, copies, aborts and
DeleteBucket.

**Cause:** CreateMultipartUpload read no condition. Other handlers read the link, and then translated a condition or chose the
answer from that read.

**Fix:** The marker keeps the creation's conditions for the completion. The namespace evaluates ETags and reports absence.
Refusals that depend on a read are recorded under the invocation's key.

**Audit:** These places of `api/s3` still read a link and then write one. Changes of an upload's marker are conditional on its
ref. A copy onto itself is conditional in the volume. A completion uses parts by fingerprint, and links under the commit's key.
UploadPart reads the marker again after its save. Data files are deleted only after a final state of the marker. DeleteBucket
lists and then deletes only the bucket's marker, so a concurrent object keeps the bucket.

**Cost:** A conditional write needs one read fewer. A refused abort or DeleteBucket with an invocation ID costs a log write.

**Tests:** `api/s3/condition_test.go`, `TestRepeatedInvocationGetsTheFirstAnswer`.
