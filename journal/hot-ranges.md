# Hot ranges

## Problem

On 400 hosts, half of the slow requests waited for one host. It led the newest paths of the busiest project, at 2,700 operations a second.
That was below `--split-rate`, so nothing split, and leaders moved only by their counts. A split by load also took two checks of 10 s, so a new
cluster had 18 namespace shards after a minute.

## What says that a node is hot

| Signal | Verdict |
|---|---|
| A lower fixed rate | No rate suits both one slow core and 16 fast ones, and it would split at a steady peak. |
| Queueing at the shard's goroutine alone | Reads with witnesses never reach that goroutine. |
| Processor time alone | Large uploads and repairs raise it too, and no leader's move would help. |
| Processor time or queueing against 12 random peers, and the rate against their mean | Kept. |

The loads are not in the directory or in the heartbeats. Those reach all nodes, and would be seconds old. Only a strained node asks for them.

Moves even out rates, not processor time, because the rate that a handover moves is known beforehand. Each lowers the sum of the squared rates. The older rule,
which evens out the counts of leaders, would undo such a handover, so it now asks the successor for its rate first. A host with a slow processor and an ordinary rate is not relieved.

## The split key

The old rule kept the median if it still divided the load an interval later. Increasing build numbers pass that test, the more so with intervals of a second, and
each such split leaves a cold shard behind. The drift of the median is below the noise of 512 samples. The saves at the growing end are a clear signal, though:
they all fall between two neighbors of the previous sample. That shows only a directory with at least 3% of a shard's requests at its end, but the preference for high
directories already protects those that have less than three quarters of the load.

My first rule accepted such a run anywhere. It passed its tests, whose keys were independent, and failed its first fill: one job makes several requests for
neighboring keys, so the directory of all projects seemed to grow, and the namespace stayed in one shard. The run must now be in the last eighth of its directory.
Names that increase in the middle of a directory are therefore not recognized, and can leave cold shards behind.

## Measurements

24 nodes were pinned to one core each, in a new cluster, with `scripts/fleet.sh`. Other work kept the machine's load average between 25 and 80, so the latencies
are rough. *Before* is the parent of "Split shards and move leaders by measured load". *After* also has [follower reads](follower-reads.md), which the
shards of single projects can start once they are separated, and a few unrelated commits.

| `fleet --projects 8 --rate 1300`, 20 s | Before, two runs | After, three runs |
|---|---|---|
| Namespace shards at the end | 2, 2 | 8, 8, 8 |
| p50 of saves, ms | 15, 13 | 11, 9, 7 |
| p99 of saves, ms | 257, 272 | 153, 72, 43 |
| p99 of reads, ms | 145, 163 | 62, 46, 34 |
| Requests over 50 ms | 14,579, 6,636 | 2,686, 1,550, 421 |
| Use of the busiest core, at most | 95%, 92% | 80%, 80%, 79% |
| CPU of the nodes for a request, ms | 1.37, 1.41 | 1.71, 1.73, 1.55 |

In the run whose log I read, the eight projects were separated at their boundaries within 7 s of the first split, and no shard split inside one. The price is a fifth more CPU time.
More shards have smaller batches, and these short runs include the moves of their replicas.

| `fleet-fill --clients 48`, 30 s, one run each | Before | After |
|---|---|---|
| Namespace and index shards at the end | 2 and 8 | 23 and 24 |
| Files a second | 17,400 | 20,300 |
| CPU time of the busiest node, over the least busy | 3.4 | 1.6 |

The spread now takes about 15 s, and then the processors bound the fill. It has not been run on 400 hosts.

With 2,000 projects at a steady 1,300 saves a second, a new cluster had 15 namespace shards after 70 s, and no node had over 1.5 times the CPU time of another. It logged 34
splits and elections in the first 12 s of the load, and 7 in the last 30 s. A run of several minutes must still show that they end.

The same two versions then ran alternately on a virtual machine with no other work. Its processors waited for their host for 73, 4 and 10 s in the runs
before, and for 72, 16 and 32 s in those after.

| Three runs each | Before | After |
|---|---|---|
| `fleet --projects 8 --rate 1800`, 15 s: p50 of saves, ms | 169, 17, 27 | 15, 10, 15 |
| p99 of saves, ms | 1,047, 112, 252 | 2,503, 95, 233 |
| CPU of the nodes for a request, ms | 1.38, 1.06, 1.10 | 1.45, 1.32, 1.40 |
| `fleet-fill --clients 48`, 22 s: files a second | 15,600, 20,100, 19,300 | 21,600, 21,400, 22,300 |
| Namespace shards at the end | 2, 2, 2 | 22, 20, 21 |

The median improves, but **these runs show no gain in the p99**. The worst one had a p99 of 81 ms or less for 10 s, and of 2.8 s in its last 5 s. The third logged 28 writes
with an unknown outcome. I found the cause of neither. The busiest node still used about 90% of its core, and the runs end while replicas move.

## One range's writes, and striping

With `--projects 1`, no namespace shard split, as intended. One leader on one core then served:

| Workload | Rate | State of the leader |
|---|---|---|
| `fleet`, with follower reads | 1,500 saves and 1,200 deletes a second | 70% busy, and still the host that most slow requests waited for |
| `fleet-new` | 3,000 saves a second | About 85% busy. 88% of the slow requests waited for its `link`. |
| `fleet-fill` | 16,400 files a second | Saturated. 98% of the slow requests waited for its `link`, and some were refused. |

So the writes of one range do bound that load, and four times one leader's rate needs several leaders. The bound also matters for the fill: at 200,000 files a second,
the busiest of 2,000 projects has 18,000. [stripes.md](stripes.md) has the design that followed, and [quick-spread.md](quick-spread.md) the causes of the bad tails above.
