# Striped ranges

## Problem

Build numbers increase, so all writes of a project go to the end of one range, and no split divides them ([hot-ranges.md](hot-ranges.md)). The goal was four times one leader's rate.

## What bounds one leader

24 nodes had one core each, and all load went to one project.

| Load | The leader's core | Of its time |
|---|---|---|
| 3,000 single saves a second, nearly one log entry for each | 75% busy, so 250 µs a save | System calls 32%, applying 15% |
| Batches of 200, at 21,000 files a second | 93% busy, so 44 µs a file | Applying 39%, compactions 15%, system calls 10% |

The second row is the limit of any combining of requests: about five times the first. It is also only a little above the 18,000 files a second that the busiest project has in a
fill of 200,000, and every follower applies as much.

| Option | Verdict |
|---|---|
| Relays that combine the requests of many coordinators | Not built. They end at that limit, add a hop, and must carry the check for [abandoned writes](../docs/internals/architecture.md#abandoned-writes) through it. |
| Cheaper replication | Not built. The leader already sends an entry at once only to a quorum, and that cost falls with the load by itself. |
| A routing key within the range, hashed by build (the first sketch) | Not built. Each stripe would need the rule, and every table a second meaning of its keys. All agents of one build would also share a stripe. |
| A further kind of shard for each stripe | Not built. The watermark, the audits and forced recovery would each have to visit all kinds. |
| An empty shard that forwards the whole range | Not built. Its right neighbor may already be frozen for a merge into it. |
| **Stripes as further top-level directories, and a list of ranges in the descriptor** | Chosen. |

With a prefix that has no slash and sorts below the hidden paths, the state machine needs almost no change: a stripe is a namespace of its own. The existing
search for a split key sees 16 projects and separates them. Refs keep the stored key, so the audits need no rule, and a link that a forced recovery has
stranded still has its content.

A range is never unstriped. Routers could otherwise not trust what they know, and rows would have to move.

A range without rows still has a past. Its shard's floors refuse old commands, and its protections guard future files. The stripes inherit both first, and the
last command fails if either has changed. It compares the version of the protections, because two releases encode the setting differently.

## Checks

Half of the simulation's seeds stripe ranges during their faults. It catches six mutations, within 60 seeds each. One, an answer without the descriptor, survived 60 seeds until the
simulation also listed through an old shard map: its nodes learn of a range within milliseconds. Package tests cover the inheritance and the adoption in a forced recovery.

## Measurements

28 nodes with a core each, on a VM with no other work, got 9,000 new 1 KiB saves a second in one project for 30 s (`fleet-new --projects 1`). The two builds differ only in the
condition for striping, and alternated. The third run with stripes lost 12 of its 32 cores to other tenants.

| | Without stripes | With stripes |
|---|---|---|
| Failed saves, of 270,000 | 31,755; 2,092; 0 | 0; 12,704; 15,383 |
| p50, ms | 556; 139; 53 | 31; 4,189; 7,588 |
| Share of the slow requests that waited for one host | 95%; 93%; 90% | 29%; 22%; 20% |
| CPU for a save, ms | 2.4; 2.5; 2.6 | 2.8; 3.3; 2.6 |
| Most saves a second in 5 s | 9,200; 9,000; 9,100 | 9,100; 12,200; 8,500 |

**This does not show the goal.** I had expected one leader to end near 4,000 saves a second, and it served 8,000 to 9,000: under load, 28 coordinators already combine their
saves. Striping removed that bound, but the whole cluster's processors end at little more. It also costs a tenth to a third more CPU, because the batches are smaller. The second run fell
behind during its splits and moves, and did not catch up in time.

On 96 hosts on 24 VMs, one project got 7,200 new saves a second.

| Phase | Result |
|---|---|
| The first 50 s of a new cluster | Striped after 3 s, and split into eight shards 5 s later. Those stayed on their six hosts for 40 s, and 0.4% of the saves failed. [quick-spread.md](quick-spread.md) has the causes, whose fixes came after this run. |
| The next 20 s | All saves succeeded, with a p99 of 352 ms. No host held up more than 5% of the slow ones, and the machines were 8% idle. |
| e0dbde8 at 2,400 saves a second | Not saturated, with a p99 of 60 ms. Its limit was not measured. |

What stands in the way is the 5.5 ms of CPU for a new save on those machines: four times even 2,400 saves a second needs more than 96 hosts. The rate has not been measured on more.
