# CreateBucket refused an existing bucket for its name

**Found by** a model's independent test of the front ends. e20d869 has the bug too.

**Symptom.** `rclone copy FILE`, which sends CreateBucket first, failed with `InvalidBucketName` for a prefix such as `team_a/` that held files.

**Cause.** The name was checked before the bucket's existence, although a save creates a bucket with any name.

**Fix.** The rules for names apply only to a bucket that does not exist. That costs a listing for other names.

**Test.** `TestCreateBucketAcceptsAnyNameThatExists`.
