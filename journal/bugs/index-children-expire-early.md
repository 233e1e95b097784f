# Retention deleted the children of an index early

**Found by:** the seeded test against a model of retention, and a model's review of the code.

**Symptom:** A repeated push of an index did not restart the age of its children. The children of a kept index of disk format 1
were deleted if its bytes were lost.

**Cause:** The repeated push only checked the children. Only the bytes of such an old index name its children.

**Fix:** Each push of an index renews its children. While a lost index of that format is kept, so are all manifests of its
repository.

**Cost:** One write for each child in a repeated push.

**Tests:** `TestRetentionMatchesModel` (seed 3), `TestRetentionKeepsChildOfLostFormat1Index`
