# Trashed links and keyed results cause no split (open)

**Found by** a model's reading of the code, and reproduced only in process.

**Symptom.** A shard with few live paths keeps any number of trashed links, so its hosts hold more metadata than others. No full disk,
loss or wrong answer was seen. The same follows from the code for the results of idempotency keys, which last up to 7 days.

**Cause.** A shard's size and its split key come from the link table alone.

**Status.** No fix was tried. It needs a second table in the counters, in the search for the split key and in forced recovery, and a
count of the trash that existing shards already have. No split can divide the versions of one path.

**Test.** `TestShardWithALargeTrashSplits`, which is expected to fail.
