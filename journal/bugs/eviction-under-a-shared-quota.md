# Eviction made no room under a quota with several caches or kept files

**Found by** a model that wrote none of it, on four processes ([the check](../cache-check.md)).

| Case | Result | Now |
|---|---|---|
| Three caches of 500 KB, and a new quota of 900 KB above them | Nothing was evicted, and every save got 507. | The oldest files go, down to 810 KB. |
| Two such caches under 600 KB | The first to run a round fell to 90 KB, and the other to 450 KB. | The oldest files go, down to 540 KB. |
| 950 KB of old files and 49 KB of new ones in two caches, under 1 MB | Both lost a tenth. | Only old files go. |
| A full quota whose oldest fifth is kept (in a test) | Nothing was evicted, so saves got 507 for up to 4 hours. | Later files go. |

**Causes.** Each rule counted the other caches as files that cannot go. And the cutoff fell among kept files, whose deletes are refused. For a size that is
intended, since it is a target, but a quota refuses saves.

**Fix.** A quota has one limit for all rules with a size under it. Its histograms rank kept files last.

**Not chosen.** A share of the quota for each rule evicts the new files of a busy cache while an idle one keeps old files. The first change alone would
have let a Bazel cache, whose oldest files are all kept, stop the eviction of its neighbors. A range that starts with 4,096 kept files therefore ranks last as a whole.

**Left.** That range itself still waits. A queue that omits kept files would have to read the range again whenever one of them expires.

**Tests.** `background/eviction/quota_test.go`.
