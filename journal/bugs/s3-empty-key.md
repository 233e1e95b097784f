# S3 listed an object with an empty key

**Found by:** a model's independent test of the S3 API.

**Symptoms:** After `put -r EMPTY bucket`, `s3cmd sync` crashed, and no S3 client could delete the bucket.

**Cause:** The directory marker `bucket/` has no key.

**Fix:** Listings start after that path, and DeleteBucket deletes it if it is empty.

**Tests:** `TestDirectoryMarkerOfABucketIsNoObject`.
