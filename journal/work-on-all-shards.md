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
`fsck` scanned the shards in turn. The limit stayed, and the next section has the fix.

## Quotas, scrubs and `fsck`

| Problem | Change | Before | After |
|---|---|---|---|
| The quota collector queried every covered shard five times a second. | It keeps each shard's usage, and a poll names the paths that its node has saved. Idle queries a second: | 1,281 for 256 shards | 2, for 256 or 3,000 |
| `fsck` took a round trip for each shard and table, and checked one page at a time. | Scans read 32 shards ahead, and 32 pages are checked at once. For 175 shards and a simulated 20 ms: | 20.3 s | 0.95 s |
| Each election restarted the audits' timer of a day, and discarded a running scrub. | Audits belong to nodes. With an election each second: | none ran | they end |
| Under load, each pass of the deletions reread those of a dead host. | Passes become rarer with those rows. Reads of 1,000 rows in 90 s: | 120,060 | under 10,000 |
| `ok-to-stop` waited for the acknowledgement of each queued ref, which is gathered for a second. | It asks the index. For 3,090 shards under load: | 3.3 to 4.5 s | 2.7 to 3.2 s |

- Pushing each leader's usage up the heartbeat tree was not built. It needs coverage of all keys through splits, and a deposed leader's sums would be
  trusted. Only a save can raise the usage, and its node knows of it. A refusal still rests on a whole measurement, so a full prefix under load costs as much as before.
- The collector first refreshed 32 shards a second at all times. With their witnesses and pings, that was 70 calls a second on the busiest idle node of 280 shards, against 14 now.
- A durable cursor for the scrub would need its 8 MB of sums too. A scrub that belongs to a node needs no format, and loses its progress only with that process.
- Overlapping the survey of `ok-to-stop` with its wait gained nothing measurable.

### 3,090 shards on 24 nodes

`scripts/measure-many-shards.sh`, with 240,000 paths, a quota on all of them and 100 saves a second, on 32 cores that other work kept at a load average of 60 to 170. There was no added latency.

| Measure | Result |
|---|---|
| Timeouts of the watermark in 120 s | 0; 0; 0 |
| The audit after a node's start | 4; 4; 5 s |
| `fsck` | 46; 27; 40 s |
| Idle calls a second of the busiest node, and of the median one | **347 and 120**, against 14 and 7 for 280 shards |

**The idle calls were not flat on a fixed number of hosts.** Each node had 772 replicas instead of 70, and an idle leader still sends a heartbeat every 30 s for each of its shards. In an
earlier sample, heartbeats, their responses, signals and pings were 90% of all messages. Some leaders were still moving in the last one. Calls to shards were flat: 31 and 33 a second, at the earlier rate of the refresh.

### Flat idle calls

That sample began before the cluster had settled. The script now waits 270 s, for the moves of the leaders and for the late audit after a start, in which each node asks each index shard once.
Counting the calls by method found two causes.

| Cause | Calls a second | Change |
|---|---|---|
| Heartbeats of 134 shards every 30 s, and the responses | 45 on each node | A quiet shard's interval grows with the shards that its node leads. |
| Quota polls waited for the collector's limit of five rounds a second. They were late, so its five followers kept checking their leader. | Up to 160 on each of those, on a busy machine | A poll without changes is answered at once. |

| 24 nodes with a quota, settled | Busiest node | Median |
|---|---|---|
| 3,193 shards, before | 85, and 54 a minute later | 51; 49 |
| 3,193 shards | 8; 9 | 6; 6 |
| 266 shards | 8; 7 | 4; 4 |

One message for each pair of hosts with the heartbeats of all their shards was not built. It hides the calls, and leaves a wake-up of each replica and bytes that grow with the shards.
No heartbeats at all would need another way to restore a replica that an old disk lacks, and to refresh the reports of the clocks. A heartbeat that has something to convey still follows within 30 s.

When those 24 idle nodes were confined to 3 busy cores, they held 10,301 elections in 4 minutes, and did not recover before they were stopped.

A repaired dead host added no measurable idle CPU time: 12 nodes used 180 ms in 10 s before its death, and the other 11 used 220 ms afterwards. The previous code used 220 and 230.
