# A reading of the code that can lose data

The simulation uses small files, short paths and small stores, so it cannot reach a fault that needs a large input. A model that
had not written the code therefore read the blob store, the shards, the namespace, the index, the coordinator, repair, encoding,
the audits, tokens, proofs and the client's batches. It looked for inputs and interleavings that break a promise or leak.

## Findings

Each test fails without its fix. No released version has these faults.

| Fault | Test | Fix |
|---|---|---|
| A merge sends all rows of a frozen shard in one frame of 16 MiB. The shard is measured up to three log entries before it freezes, and shared calls had made an entry as large as 512 links with 8 KiB of metadata each. A shard that froze with too many rows never served them again. | `TestMergeCompletesAfterALargeBatchBeforeTheFreeze` | The router divides a batch into requests of 256 KiB. |
| A call of over 16 MiB failed for all of its operations. Long `If-Match` lists have no limit of their own, so one client could fail the saves that shared its call. | `TestBatchMayExceedOneFrame` | The same |
| The comparison of blobs asks for 1,024 differing buckets at a time, but each response claimed the rest of its shard. It found 6,267 of 10,486 unlisted blobs. An old disk would have kept the others, and could have passed with lost blobs. | `TestInventoryComparesAllDifferingBucketsOfAShard` | A response ends after its last bucket. |
| A shared call left a callback in the context of the retention task, which kept the call's requests in memory until the leader changed. | `TestSharedCallLeavesNoCallbackInALongLivedContext` | The callback ends with the call. |

The first two tests use the shard package's own state machine with long keys, and not real clients. A byte limit in the
coordinator's queue was the other option. It would have missed the outboxes, whose batches are twice as long.

## Refuted suspicions

These were settled by reading, and have no new test.

| Suspicion | Why it does not happen |
|---|---|
| A query's open Pebble iterator misses rows that a checkpoint has taken from the write-back table. | Each read compares the number of checkpoints, and reopens the iterator. |
| A snapshot of the last checkpoint is older than the truncated log, or than a merge that the follower needs. | The truncation is part of the checkpoint, and each new descriptor causes one. |
| Replicas disagree on a repeated `Acquire` or `Commit`, because their result filters differ. | A filter only skips the read for an epoch of which it has seen every command. |
| A delayed `Commit` lists a trimmed blob again, since `Acquire` has removed its result. | The ref implies the result, and its release records it. |
| A hole is punched under a reader that has looked up a record and not yet opened it. | Such a blob is pinned from before the lookup. |
| An old image of an extent has the expected length. | Every append and every erasure lengthens the file. |
| A power cut restores a file that was being freed in steps, and the short file replaces an intact copy. | It has no trailer, so it is adopted as corrupt and replaces nothing. |
| A log entry that aliases its frame is overwritten by the next frame. | Messages get a new buffer each. Only the data frames of streams reuse one. |
| A stall timer that fires late removes a newer lane of the same key. | It acts only if its own lane has queued items, which an abandoned lane never has. |
| Two attempts of a batch copy a source before and after the batch overwrites it. | The second link finds the first one's result. |
| The holder of a stored token computes a derived secret for wider terms. | Each node intersects the terms with the parent's. |
| A worker that exits from a full lane leaves items without a worker. | It first starts a worker or the stall timer, under the same lock. |
| A merge during the comparison of sums repeats a shard, and so cancels a difference. | A repeated sum is added twice and subtracted once, which only selects more buckets. |
| A change of a member's liveness or role resets its count of zone changes. | Those commands rewrite the stored record. |

## Left as it is

- A shared call retries for up to 10 s while any of its requests lives. It can therefore deliver the write of a client that has
  disconnected since the first attempt. Safety rule 11 allows that for a write without an idempotency key.
- Overlapping reads share one open reader. While they never pause, a moved blob is still read at its old position, which stays
  allocated.

## Changed tests

| Test | Second reading |
|---|---|
| `TestClaimSurvivesIndexFailover` | Its repeated set-up ignored the uploads of discarded attempts, and it could kill a node that no longer led. It now checks both. |
| `TestOldCatalogFindsMovedBlobs` | A blob in its own file must again be present at once. A record in an extent needs the rescan: it must be unavailable and not corrupt while that is blocked, and present before any time has passed. |
| `TestContentSurvivesTwoPairsOfLostHosts` | It reads the status once again, after the goroutines of the current instant have blocked. The report that had failed 1 of 960 runs did not occur in 720 reads during handovers, with or without that wait, so the remedy is by inference. |
| `TestGetLimitsConcurrentRequests` | New. It covers the default of 16 requests for batches and for large files, and `-j`. |
| `TestSlowSavesNameTheStepAndThePausedPeer` | As strict. Its repeat depends on the term, and not on its assertions. |
| `TestFileThatWaitsForAClaimDelaysNoOther` | The same assertions, after the initial handovers. |
| `TestRepairReadsSeveralFragmentsForEachSeek`, `TestRestartAsksTheIndexAboutRangesAndNotBlobs`, the simulation's stalls and its excuse for damaged blobs | Stricter |
| `TestLeaderRecordsAWrongRefCount` | The same assertions, with one scrub in three audits. The product is slower to find this damage: by default, one audit in 30 reads the rows. |
| `TestHeapTargetFollowsCachesAndLoad`, `TestNewAndPopularBlobsStayOffTheDisksOnlyUnderReads` | They follow the larger heap target, and a backlog that omits hot blobs. |

## Repeated and unused code

Without generated codecs and import lists, 38 pairs of places share six or more lines. Three of them, all in tests, are identical.
The others have only the same shape, and are mostly declarations of fields, flags and metrics. A count of identifiers found no
unused function or type. 1,209 lines exceeded 120 columns with a tab as four, and six remain.
