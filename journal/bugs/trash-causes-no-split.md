# Trashed links and keyed results caused no split

**Found by** a model's reading of the code, and reproduced only in process.

**Symptom.** A shard with few live paths keeps any number of trashed links, so its hosts hold more metadata than others. No full disk,
loss or wrong answer was seen. The same follows from the code for the results of idempotency keys, which last up to 7 days.

**Cause.** A shard's size and its split key come from the link table alone.

**Fix.** A namespace leader counts these *retained* rows by a scan: once for each term and descriptor, and whenever its operations
since then may have exceeded `--split-rows`. It then splits at the median of links and retained rows. A shard with more than the
merge limit of retained rows does not merge, and each half of a split has more than that.

**Rejected.** A stored counter needs a format change, a migration that counts existing rows, and a count in each range delete of results.

**Cost.** That scan, of about a million rows at most unless one path has more. A shard merges only after its trash and keys have
expired. No split can divide the versions of one path.

**Tests.** `TestShardWithALargeTrashSplits`, `TestShardWithManyKeyedResultsSplits`, `TestShardsSettleBesideAPathWithALargeTrash`.
