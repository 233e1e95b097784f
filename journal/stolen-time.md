# The tail on VMs with stolen time

## Problem

On [400 hosts](full-size.md#400-and-1000-hosts-with-offers), two thirds of the slowest 1% of saves was in `link`. We suspected the protocol: elections, routers that learn a leader late, their limits, the
deferral of appends, or the leader's own fsync. The reports of that run have a histogram for each VM and each 5 s, and show something else.

| Saves over 150 ms in each 5 s, of 250 | Stolen | Series | Mean fsync in the worst 5 s, ms |
|---|---|---|---|
| A VM at the median | 3 to 8% | 0 to 9 throughout | 3 |
| VM 27 | 59% | 15, 12, 126, 231, 250, 213, 50, 48, 31, 11, 8, 101 | 97 |
| VM 77 | 44% | 1, 0, 6, 68, 101, 45, 84, 161, 33, 31, 5, 8 | 60 |
| VM 82 | 35% | 1, 4, 2, 4, 8, 1, 2, 1, 56, 57, 26, 53 | 34 |
| VM 45 | 17% | 0, 0, 3, 8, 1, 2, 1, 1, 2, 2, 59, 201 | 72 |

- **A VM is starved in bursts of 10 to 30 s,** and its disk is slow with it. It does not pause once: each wakeup waits, and its queues grow.
- The saves of VMs that lost under 10% had a p99 of 83 to 116 ms in the seven intervals without such a burst, and of 169 to 413 ms in the other five. The nodes of starved VMs were most often their slowest peer.
- About half of the saves over 150 ms, 1% of all, came **from** starved VMs. Their generator calls only the nodes of its own VM, so no change of a leader helps them.
- About ten VMs, with 40 nodes, had a burst in that minute, but only 9 nodes got a slow verdict. VM 29 lost 37% and led more entries than all but one other VM.

So a slow `link` waits for a starved leader that does not hand over. We found no sign of the other suspects: no request was shed, 2% of the requests hedged a commit, and 86 elections are too few for 3,000 slow saves.

## Why the verdict was missing

| Rule | Effect |
|---|---|
| Three late seconds in a row, with excesses of 100 ms together | That is 2 s of waiting timers. From the generators' own lateness, we estimate a mean of 5 to 7 ms in a typical burst, which was not even a late second. One normal second began the count again. |
| The upper median of four peers in the zone | Three of a node's 15 neighbors were on its own VM. |
| A peer that does not answer voids the sample | A starved node, or a starved peer, thus began the count again. |
| The disk's and the network's probes discount four times the lateness | They could not give the verdict instead. |
| The loop of those probes published the verdict | On a starved node it takes seconds. |

We had made these rules [stricter against elections](slow-hosts.md#noisy-neighbors), with samples from 96 quieter hosts, whose bursts were short.

## Design

The verdict is now a cumulative sum of the lateness beyond 3 ms and three times the peers' lower median. It needs 8 ms from 50 nodes on, which takes 3 s at a mean of 6 ms, and 1 s from 11 ms. A small cluster needs more, because it
loses a larger part of itself. A timer counts with at most 100 ms, so one pause is never enough. One node in five may be slow instead of one in eight, and at that limit a relapse does not delay a recovery.

| Option | Verdict |
|---|---|
| Followers send their lateness with each response, and each leader decides | Not built. The balancer would hand the shard back, and witnesses and offers would not avoid the node. |
| A shorter timeout for a silent leader | Not built. A starved leader sends frames. |
| No discount for a node that is not busy | Not built. A tenth of the VMs had three times the usual fsync without a longer tail. |

## Results

`scripts/paused-hosts.sh noisy 12` ran 24 nodes at 80 saves a second on 4 cores of a busy machine, with the data in memory. Two nodes at a time lose half of their time for 15 s. The versions alternated. The first new run still had the limit of one in eight.

| | Before | After |
|---|---|---|
| Nodes with a verdict, of 4 | 2; 2; 2 | 4; 4; 4 |
| Seconds until it, about | 9, 13; 7, 8; 8, 13 | 2 to 3, and 10 for the node beyond the limit; 1 to 3; 2 to 3 |
| p99 of saves, ms | 50; 55; 53 | 33; 42; 31 |
| p99 of reads, ms | 41; 43; 34 | 27; 33; 26 |

The parts were not measured one by one. **The threshold rests on an estimate,** since the run on 400 hosts did not log the samples.

A saturated cluster now has verdicts too. In 25 s of `fleet-fill` on 48 nodes, twelve on each of 4 cores, 17 nodes became slow in each of two runs, and none before. It saved 18.9 and 25.1 batches a second against 17.4 and 20.9, with 70 and 83 elections against 66 and 67.

[On 400 hosts](full-size.md#the-final-code-beside-e0dbde8) it lowered the p99 by a third, relative to a round trip's.

**The price** is elections: a verdict costs two for each leadership. Small content whose offer would go to a slow node takes a lookup instead, which is one more round trip.

## The lost zone

Its p99 of 1,652 ms was mostly the same cause. That run had 15 VMs that lost over 30%, against 9 and 7 in the two without a fault. Three of them, which lost 48 to 71%, sent 68% of the saves over 1 s, and the p99 of the other VMs was 638 ms.
The p99 of the quiet VMs was 128 to 198 ms in the last 15 s, while the zone was still cut off, and 1,134 ms from the 5th to the 10th second. A request took 3.4 ms of CPU time instead of 3.1, and 0.35 heartbeats instead of 0.17.

Offers were not the cause: they were a sixth of the slowest saves' time, as without a fault. With `scripts/paused-hosts.sh zone` on the 24 nodes above, the p99 of saves was 86 ms in the 5 s after the stop, and 22 to 30 ms later,
against 17 before. The longest took 141 ms. We changed nothing for it.
