# Small bodies are offered to the hosts of their index shard

## Problem

On 400 hosts, a new small save took [2.5 times its limit](full-size.md#400-and-1000-hosts-with-six-voters), of which the limit's three round trips allow none for the lookup. That was 5 of the
typical save's 34 ms, and 116 of the 543 ms of the slowest 1%. A miss came only from the leader, so it could not be hedged. A duplicate paid a lookup too, since a coordinator of a large cluster has
seldom cached its content.

## Options

These are calculations for the workload `fleet`: a median of 16 KiB, a mean of 33, and 70% duplicates. Ten billion such files have about 100 TB of distinct small content.

| Design | Round trips; fsyncs in turn | Bytes written for a new byte | Stored | Verdict |
|---|---|---|---|---|
| Lookup, seal, then `Link` beside `Commit` | 4; 2 | 3, and the zeros ahead | 300 TB | The state before |
| The bytes in the index's log and rows, then `Link` | 4; 2 | 6 in logs, 6 in tables, and more with each compaction | 600 TB | Not built. The link must still follow the bytes, and a log write takes two round trips. A shard of a million entries would have 30 GB to send in each move. |
| The bytes go to the index leader, which seals and commits them | 4; 2 | 3 | 300 TB | Not built, for the same round trips. |
| The seal beside the lookup | 3; 2 | About 8, since most duplicates are not cached | 300 TB | [Measured earlier](round-trips.md). |
| Hosts by a hash of the fingerprint, which know only their own blobs | 3; 2 | 3 | 300 TB | Not built. They would seal every duplicate of content that a batch or a repair has put elsewhere. |
| **Three voters of the index shard, outside the log** | 3; 2 | 3 | 300 TB | Built and kept. |

A voter can answer the lookup from its own replica, and act on the answer at once. Nothing stored changes, so repair, drain, scrub, backup and `fsck` see ordinary replicas, and no snapshot or move of a shard
carries content. Content that is not on its group, after a batch or a move, costs what it did before, plus its bytes and four frames.

The limit of 64 KiB covers 87% of the files. It is an estimate: above it, three copies of a duplicate's bytes cost about as much CPU time as the two frames that an offer saves.

A host that has a replica of the shard also confirms its pending blobs there, without a call.

## Results

[In simulated time](../docs/internals/benchmarking.md#latency-in-simulated-time), with 6,000 files and one run each, a round trip had a p50 of 3.6 ms and a p99 of 83. The p99s vary by a tenth between runs.

| ms | New, p50 | p90 | p99 | Duplicate, p50 | p90 | p99 |
|---|---|---|---|---|---|---|
| Without offers | 18.7 | 34.4 | 158 | 16.5 | 32.2 | 119 |
| With | 15.6 | 29.1 | 126 | 13.1 | 23.6 | 95 |

On 12 processes with 546 shards and `NODE_GOMAXPROCS=4`, the two commits alternated on a quiet 32-core VM: `scripts/local-fleet.sh --preset full --rate 300 --seconds 14 fleet --count 1500`, and then
`serial` and `small-duplicate`. The second commit also confirms pending blobs locally.

| | Without | With |
|---|---|---|
| `fleet`: new save, p50 in ms | 5.62; 5.73; 5.62 | 5.51; 5.30; 5.19 |
| Its steps before the link, ms | 1.9; 1.9; 1.9 | 1.6; 1.4; 1.4 |
| Its p99, ms | 12.7; 14.8; 12.4 | 14.5; 12.4; 12.9 |
| Duplicate, p50 in ms | 4.18; 4.09; 4.01 | 4.18; 4.01; 3.93 |
| CPU for a request, ms | 3.31; 3.45; 3.36 | 3.63; 3.37; 3.45 |
| Frames; kB between peers | 12.0, 12.9, 12.9; 18 | 13.6, 12.8, 13.4; 22 |
| One client: new save, p50 in ms | 4.46; 4.10; 3.84 | 3.72; 4.19; 3.49 |
| 64 clients: saves a second | 6,163; 5,844; 6,176 | 5,449; 5,829; 6,350 |

A lookup on loopback takes 0.5 ms, and that is the whole gain. Twelve nodes cache most duplicates. **Offers save no CPU time,** although we had expected fewer frames: no replica is on the coordinator,
so a new file has one more remote seal for the lookup that it spares. They add a fifth to the bytes between peers. We kept them for the round trip, which is a sixth of a save on separate machines.

## The goals on 12 nodes

`ROUNDS=1 NODES=12 SYSTEMS=native scripts/compare.sh serial 'small-duplicate --count 15000' 'read --count 60000'` ran alternately on a 32-core VM. *Before* is the commit "Record a power cut of
400 hosts, and the run on 1,000 nodes". *After* has offers, notices and all other changes of that time. **All four goals are missed,** and no difference is clearly beyond the noise.

| ms | Before | After | Goal |
|---|---|---|---|
| One client, p50 of a new file | 3.91; 4.08; 4.01 | 3.77; 4.07; 3.67 | 2.5 |
| The same, of a duplicate | 2.34; 2.63; 2.68 | 2.60; 2.61; 2.48 | 1.6 |
| 64 clients, CPU for a save | 3.43; 3.04; 3.16 | 2.94; 3.20; 2.94 | 1.2 |
| The same, for a read | 0.82; 0.86; 0.90 | 0.81; 0.81; 0.82 | 0.4 |

## Claims

An offer reaches no leader, so it takes no claim. Each host instead accepts one offer of a content in 10 s. That also covers a follower that has not yet learned of the `Commit`.
A save that loses asks the leader, and names its rival, for which the leader makes it wait as for a holder.

If three saves win one host each, all wait for 200 ms, and then take the claim as usual. An offer beside a claimed upload of the same content lists a second set of blobs, which repair trims.

## Checks

The model needed no change: it already lets a save upload whatever the index holds, and use a lookup of any age. The simulation offers all small bodies on most nodes. It found the mutation
`offer-hit-with-current-epoch` at seed 88, and `offer-links-one-replica` at seed 26. A host that confirms its blob without hashing it survived some hundreds of seeds, so that mutation was
dropped. `TestOfferHealsDamagedReplicas` fails with it.
