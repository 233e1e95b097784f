# Work on all shards

**Problem.** Four background jobs took time or calls in proportion to the number of shards, or never ended.

On 96 hosts, nodes logged 1,973 lines in under three minutes of fills that said "raise the watermark above epoch N: the namespace
shard did not answer". The same line appeared on 400 hosts.

**What the logs show.** The watermark stayed below epoch 3 for about 30 s, and later below 10 for as long, and then rose. On one node,
the slowest batch of the first fill took 28 s, and 206 saves had an unknown outcome. Such saves leave unlisted blobs, whose nodes wait 5 s for
the watermark in each epoch. The message could not be trusted: the wait polls, so its deadline nearly always falls into a query, and the router
then blames the shard. The likely cause of those stalls is acquisitions that the saturated index received late. They must hold the
watermark back. The logs cannot confirm that, and the run was not repeated.

**Changes.** Times are simulated, for 3,000 shards of `testsupport/shardstub` with a round trip of 60 ms and no other load.

| Change | Before | After |
|---|---|---|
| A call to many shards has one eighth of them in flight, and at least 32. One step of the watermark: | 12.3 s | 2.0 s |
| A node's waiters share one query. Queries of 101 waiters until the watermark rises with the tenth: | 101 | 10 |
| `ok-to-stop` scans the acquisitions in parallel, and repeats only ranges that have awaited rows. One scan: | 180 s, calculated | 0.5 s, calculated; 1.03 s with a row that stays for 1 s |
| The audit compares ranges of 128 shards in parallel, and waits for an unavailable shard instead of starting again | 240 s | 10.2 s |
| A queue of deletions for absent hosts sleeps until it changes. Reads of one row in a minute: | 240 | 1 |

A wait that times out after an answer now returns `watermark.ErrLagging` with the watermark's value. The collector keeps the target and the next pass
finds the result, so the node logs that error only after a minute, when `status` reports it too.

**Not built.**

- Sending the watermark down the heartbeat tree needs a new field and the collector's generation in it. A stalled watermark now costs the
  collector one query a second for each waiting node, whatever the number of shards.
- Partitioning the deletions by node changes the disk format. A shard that keeps queuing deletions for live hosts still reads a dead host's rows in each pass.
- A node without clients could stop polling its quotas, but its first save would then wait for a measurement of all covered shards, and fail while one is unavailable.

## `fsck` in the simulation

One seed of 1,200 failed before these changes: seed 5573 at the commit "Decode eight blocks of a read at a time". Its cluster had split 189 times, and `fsck` never answered within the simulation's 5 s. The audits beside it took 4 s each.
`fsck` still scans the shards in turn, which is the probable cause. The limit stays.
