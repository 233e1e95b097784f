# Drains and repairs of small replicas

## Problem

A drain of 4 of 16 hosts moved 1,100 blobs a second. Each blob took a lookup, a probe, a copy with its own fsync, another probe and a log write, and
each index leader's node ran 16 at a time. A few index shards therefore gave a few thousand a second, however large the cluster. In a profile, the Go scheduler and the sockets
took 28 to 31% of the CPU time, and applying the commands 8%.

## Decision

Up to 256 contents share each of those steps. They are sorted by their remaining hosts, which select the target, so a batch has few calls. The first probe
is gone: the members predict which replicas stay, and the probe after the copy decides what may be unlisted. Anything unusual falls back to the single repair.

More slots were not tried. They would have hidden the latency, and left 4 to 7 ms of CPU time for each blob.

## Results

`scripts/measure-small-repairs.sh`, alternately, three runs each. A drain includes the moves of the drained hosts' shard replicas.

| Machine | Phase | Before: blobs/s | µs of CPU each | After: blobs/s | µs of CPU each |
|---|---|---|---|---|---|
| 16 nodes on 32 quiet cores, about 40,000 blobs | Drain, until the last is relisted | 2,750; 2,110; 2,700 | 7,070; 8,010; 6,810 | 7,020; 7,150; 6,280 | 1,630; 1,680; 2,330 |
| | Drain, until the hosts are empty | the same | | 6,980; **2,250; 2,240** | |
| 10,000 to 20,000 blobs | Repair | 5,280; 3,590; 6,110 | 3,960; 5,150; 4,100 | 26,900, in 0.35 s | 570 |
| 12 nodes on 3 busy cores, about 20,000 blobs | Drain | 900; 860; 560 | 3,030; 3,210; 4,540 | 2,100; 2,180; 3,020 | 990; 810; 790 |
| About 8,000 blobs | Repair | 1,120; 1,150; 990 | 2,280; 2,340; 2,730 | 8,780; 14,100; 5,570 | 320; 180; 490 |
| 12 nodes on 18 busy cores, one run | Drain of 134,000; repair of 53,000 | | | 8,040; 8,820 | 890; 760 |

Two of the quiet repairs have no figure: the script then waited to see a repair start, and probably missed it between two polls. In the same two runs, the last blobs left the
drained hosts 13 s after the last relisting. That is the delay of a pending blob, but the cause was not confirmed. A small drain is also slow in its first 4 s, probably while the leaders move.

## The limit, and where the time goes

Six voters must apply each change, so the limit is CPU time. It is the sum of the steps that no batch can spare, at their cost in the first quiet run.

| Step, µs for each blob | Repair | Drain |
|---|---|---|
| Six voters apply the relisting, and for a drain the end of its deletion; their checkpoints | 129 | 168 |
| Read, store and probe; for a drain, delete | 23 | 116 |
| **Limit** | **152** | **284** |
| Blobs a second on 32 cores | 210,000 | 110,000 |

**Neither is within twice that limit.** The CPU time is 1.2 to 5 times the limit for a repair, and 2.8 to 8 times for a drain, and the quiet runs used only 11 to 17 of the 32 cores.
In the first 5 s of the largest run:

| Share of the CPU time | Repair | Drain |
|---|---|---|
| Pebble's compactions | 47% | 36% |
| Snapshots of the shards that move | 6% | 14% |
| Applying commands, and checkpoints | 20% | 11% |
| Planning, lookups, reading, storing, probing and deleting | 11% | 11% |
| The Go scheduler and the sockets | 4% | 7% |

The compactions follow the fill, the snapshots and the relistings, and the profile cannot tell those apart. Each of the 12 hosts has half of all metadata there,
and among 400 hosts it would have 1.5%. A cluster that has settled, and whose departing hosts hold no voter, would show the rest. That was not run.

## A settled cluster

The arithmetic of the limit holds, but it omits two costs that no drain on this design can spare: Pebble's flushes and compactions, 115 µs for each blob in the
profile below, and the moves of the drained hosts' shards. With the former it is 400 µs, or 80,000 blobs a second.

**The 7,000 a second measured the pacer.** For 30 s after a small save, each index leader starts at 3,900 copies a second, and the script began right after its fill. It now waits that long, and
until the fill's compactions have ended. The largest cost was then compaction, and Pebble's event log showed why: a snapshot was one file from the shard's first row to its state, which overlaps
the node's other shards, logs and catalog. It entered level 0, and the level below was rewritten with it. A large snapshot is now one file for each partition, and most go to the last level at once.

`PATH_COUNT=400000 scripts/measure-small-repairs.sh`, 16 nodes on 32 quiet cores, alternately, with 70,000 to 121,000 blobs:

| Snapshot | Blobs a second | µs of CPU each | Seconds until 10% | 50% | 90% | All |
|---|---|---|---|---|---|---|
| One file | 19,100; 12,400; 17,800 | 1,195; 1,386; 1,149 | 2.2; 2.2; 1.7 | 4.1; 3.9; 2.9 | 5.6; 5.7; 3.9 | 5.7; 6.0; 4.0 |
| One for each partition | 27,300; 19,500; 16,800 | 745; 838; 1,115 | 1.4; 1.8; 1.3 | 3.0; 3.8; 3.1 | 4.1; 5.1; 4.1 | 4.4; 5.4; 4.7 |

The CPU time fell in each pair, and the ranges of the rates overlap. **The rate is still 4 to 6.5 times below 110,000.** The nodes keep 16 to 20 cores busy, and the tail is under 0.6 s. A third of the time, and 34 to 46% of the CPU time,
passes before the first tenth is gone, while the shards move. From 10 to 90%, the drain moves 22,000 to 36,000 blobs a second.

One profile each, of 12 nodes on a busy machine with about 125,000 blobs:

| CPU seconds | One file | One for each partition |
|---|---|---|
| Pebble's compactions and flushes | 21.6 | 14.6 |
| All | 64.8 | 62.9 |

The second had seven index shards instead of four. In the first, applying the commands took 16%, the blob catalog's lookups 10%, sending and receiving snapshots 6%, and the drained hosts' compaction of their segments 5%.
Nothing else is large. Sorted lookups through one iterator saved 15% of a probe's 4%, and were dropped.

## Mutations

The simulation catches a batch that lists another content's blob, and one that ignores the epoch of its copies. Three others survived 400 seeds, and are not kept: a batch that trusts its copies
without the probe, which a package test catches, one that ignores the hosts of the remaining replicas, and one that stores unverified bytes, which no seed has reached with a damaged source.
`TestBatchOfADrainCopiesNoDamagedReplica` catches the last.

Small *fragments*, rebalancing and queued requests are still repaired singly.
