# Churn, false alarms and long waits

The [runs at scale](scale-measurements.md) left several effects without a cause. This entry traces them.
[Goals and figures](goals-scale.md#final-runs) has the results against their goals.

## Shards that merged and split without end

About 14 of 7,390 shards never came to rest. Two earlier fixes had blamed inexact row counters, which was only a part.
On 40 nodes with 676 shards, the log showed the same six keys split off again and again, all in the index.

A content and its refs have one key. With more refs than `--split-rows`, its shard is always too large, and the median is the
next key. The few rows from there on became a shard, moved to five other nodes, and merged back a minute later. With default
settings that takes a content with a million refs, which a license file can have.

| Option | Verdict |
|---|---|
| A shard asks for the size of its left neighbor before it merges | Not built. It needs a new query, and leaves tiny shards. |
| **A split leaves more than the merge limit on each side** | Kept. The scan of a shard that cannot split ends after at most twice that many keys. |

## The idle cost

Those 40 nodes had 85 replicas each, nearly as many as the 400. With the churn, the median node used 0.68% of a core (at most 1.05)
and 94 MiB. Their profiles have no peak: 20% is Go's scheduler, 13% the collector, 16% peer connections, 9% the scrubber, 8% the
search for results to prune and 7% heartbeats. The rest of the 1.6% among 400 nodes is probably what follows the size of the directory:
every node stores each change, and summarizes all shards again. That is inferred, since the 400 nodes were not run again.

Their 38 to 136 replicas are no effect of the churn. From 128 hosts on, a shard keeps its [placement group](placement-groups.md#voters),
for which the model gives 10 to 31 replicas at a mean of 24.

## Unavailable shards that were not

A survey is not atomic, so it can miss the leader of a shard that splits or hands over. The status already called such shards, but then
took a second survey and reported whatever that one missed. The metrics called nothing. Both now report only a shard that fails to answer.

The first fix had the same fault: it rebuilt the status from the live shard map, which had new shards by then. Its test passed with and
without the fix, because a network without latency makes a survey atomic. With 3 ms it failed for both, and now passes 60 of 60 runs.

## Waits of 0.5 and 1.4 s in a storm

We took them for slow elections. Seven more kills of the index leader, with `--slow-request=100ms`, showed otherwise.

| Kill | p99 of the wait, in ms |
|---|---|
| 30 s after the start | 35, 17, 9, 9 |
| 4 s after the start | 1,564, 9, 1,256 |

A typical slow save spent 4 ms in `probe`, 2 in `recheck`, 1,213 in `await_repair` and 10 in `link`. The killed host also held one of
the layer's two replicas, as 2 of 8 hosts do until it is encoded. A save needs two confirmed copies, so all wait for one copy of 256 MiB.

| Option | Verdict |
|---|---|
| Acknowledge with one copy | It breaks the promise that a saved file survives the loss of a host. |
| A third replica at full speed from 100 refs on | Not built. Every popular layer would pay for a further copy and a restarted encoding. That spares one wait as long as the upload, only if one of two hosts fails within that half minute, and not in its first 2 s. |
| **Wait for the copy** | Kept. |

## A second after a paused majority

With two of three voters paused for 2 s, saves sometimes waited 2.9 s. Sixty runs did not repeat it, because it needs a handover to the third
node just before the pause. That leader then loses its quorum and steps down. Its followers have had no tick, still follow it, and
ignore all pre-votes for the rest of their election timeout.

A leader that steps down now asks for pre-votes at once, and a follower forgets a leader that does so. In simulated time, the wait after the
resume fell from 0.5–0.9 s to under 0.1 s.

## The quiet cluster

The 54 ms against 22 came from 100 processes on 8 cores. There, several calls of one slow read, to different nodes, were late together.
On 32 cores the p99 of new saves was 17 ms against 14, and the medians 6.6 and 5.8. The two clusters ran at the same time.

## The design peak

The 679 orphaned and pending blobs had been counted too early. After 150 s at 417 saves a second on 8 nodes, `fsck` listed 3,297 pending
and 6 orphaned blobs. Both were gone after 32 s, and all 52,016 blobs after 134 s, which is `--reclaim-delay` and one step of the watermark.

The line for each delete stays. It is the audit trail, which 704c5f7 writes too, and takes 117 bytes.

The table has the p99 of new saves and of duplicates in ms, in alternating runs of 20 s with one load generator.

| Setup | 704c5f7 | Now |
|---|---|---|
| 12 nodes on 32 cores at 1,667 saves/s (a6f4f32) | 123, 103; 812, 833; 12, 8 | 1,461, 1,472; 51, 41; 24, 17 |
| The same for 15 s beside `fsck` | 1,098, 1,122; 261, 244; 23, 14 | 1,675, 1,700; 28, 25; 25, 21 |
| 8 nodes on 8 cores at 417 saves/s (e19cd0f) | 24, 17; 36, 25; 29, 20; 26, 17 | 37, 32; 46, 40; 33, 25; 29, 23 |

The first two pairs on 32 cores are void: the quiet cluster was creating its shards on the same disk. The others show a regression of
about 1.25 times for new saves and 1.5 for duplicates, not the 2.7 that the runs on different VMs had suggested.

To trace it, four such clusters of 8 nodes ran at once, each on 8 of 32 cores, in three runs of 14 s. Times are in ms. The first run had a
stall that all clusters shared.

| Build | Median of duplicates | Their p99 | p99 of new saves |
|---|---|---|---|
| 704c5f7 | 4.5, 5.0, 5.2 | 106, 14, 15 | 106, 21, 21 |
| 704c5f7 without its [speculative link](round-trips.md#the-speculative-link-is-removed) | 5.0, 5.6, 6.4 | 123, 14, 17 | 122, 19, 22 |
| Now | 5.1, 6.6, 6.3 | 110, 19, 18 | 136, 27, 26 |
| Now, with `--access-log` | 6.4, 5.9, 6.5 | 114, 21, 18 | 126, 23, 23 |

The removed speculation explains most of the median, but little of the p99. In the log of 12,498 duplicates, `probe` had a median of 0.8 ms and
a p99 of 3.7, and `link` 3.3 and 32. The tail is therefore in the log write. Why it grew by 2 to 6 ms is not known. The checkpoints of the
[write-back table](write-back-table.md) are a suspect that was not tested.
