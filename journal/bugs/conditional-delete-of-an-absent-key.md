# S3's conditional delete of an absent key reported success

**Found by** a model's review.

**Symptom.** DeleteObject with `If-Match` got 204 for an absent key, so two clients could both conclude that they had deleted one version.

**Cause.** The handler ignored absence for every delete, in the belief that S3 does. The SDKs' reference says so for `x-amz-if-match-size`, which only
directory buckets have.

**Evidence.** [AWS's guide](https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-deletes.html) describes `If-Match: *` as the check that an
object exists, and names 404 for a key that a concurrent delete has removed. [A measurement against S3](https://github.com/ministackorg/ministack/issues/1475)
got 404 `NoSuchKey` for `*` and for an ETag. We have not run it against AWS, and found no measurement of DeleteObjects.

**Fix.** A conditional delete of an absent key gets `NoSuchKey`, also as an item of DeleteObjects. An SDK's retry of a delete that has applied still gets 204.

**Test.** `TestConditionalDeleteOfAnAbsentKeyFails`.
