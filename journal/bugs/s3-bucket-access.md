# A derived token could test any bucket

**Found by:** a model's independent test of tokens.

**Symptoms:** HeadBucket outside the token's prefixes answered 200 or 404.

**Cause:** Operations that accept any grant fell back to a check of zero grants, which every derived token passes.

**Fix:** They are refused without a grant in the bucket.

**Tests:** `TestDerivedTokenCannotTestOtherBuckets`.
