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

Small *fragments*, rebalancing and queued requests are still repaired singly.
