# Follower reads

## Problem

No split relieves the leader of one key, or of the newest builds of one project ([hot-ranges.md](hot-ranges.md)). Two thirds of that shard's requests are reads.

## Design

| Choice | Reason |
|---|---|
| The request for a read index is an ordinary linearizable query | It inherits the witnesses, the ReadIndex fallback, the check for an unapplied split and the crash vectors. Raft's own `MsgReadIndex` would need each of those checks again, and costs the leader a round of heartbeats. |
| The follower advances its own commit index | Sending each commit at once would add two messages for each follower and entry, at the node that needs relief. |
| The leader flushes deferred appends only for the follower that asks | Without deferral, every entry would go to every follower by itself. |
| A router waits a second for a follower that answers pings | With a short timeout, a slow leader would make all followers late, and get all reads back. |
| Only a hot node starts them | They take a second round trip. |

Reads with witnesses answered from the leader's applied rows. That was enough while a write became visible only there. A follower can apply an entry first, and a later
read at the leader would then miss it. The leader now publishes its commit index before it sends any message, and such a read waits until that is applied.

## Checks

Half of the simulation's seeds make every shard hot. Its check of linearizability catches a follower that does not wait for its index at seed 1, and an index
without a confirmed term at seed 51. A read that joins a round which has already started survived 400 seeds, so that mutation is not kept. A test forces that
order, and another the leader's wait. Both fail without their rule.

## Measurements

`fleet --projects 1` ran for 20 s on 24 nodes, each pinned to one core of a busy machine. Each column is one run. The CPU times include the seconds before the node was found hot.

| Saves a second | 600, off | 600, on | 1,300, off | 1,300, on | 1,500, off | 1,500, on |
|---|---|---|---|---|---|---|
| CPU time of the busiest node, s | 14.4 | 13.2 | 18.4 | 17.0 | 19.0 | 14.0 |
| Mean of the next four, s | 8.3 | 9.6 | 11.3 | 13.8 | 12.3 | 11.8 |
| p50 of saves, ms | 6.0 | 4.9 | 11.0 | 7.7 | 38 | 24 |
| p50 of reads, ms | 2.3 | 2.7 | 4.4 | 5.3 | 24 | 23 |
| p99 of saves, ms | 29 | 18 | 71 | 60 | 313 | 267 |
| p99 of reads, ms | 12 | 13 | 55 | 51 | 295 | 198 |

"Off" has only the balancing of "Split shards and move leaders by measured load", and at 1,500 is that commit's parent. The builds differ by a few unrelated commits too. I had expected to halve the leader's time, and gained 8% at the two lower rates.
The leader's time goes mostly to the writes. While it answers quickly, few reads share a round, and a round costs it as much as a read. The gain
grows as it slows down, so this is a protection against saturation by reads, and little more.

## Failed: pacing the rounds

Starting a follower's rounds at least 4 ms apart makes more reads share each. At 600 saves a second, the calls to shards fell from 2.2 to 1.5 for each request, but the leader's
time only from 13.2 to 12.9 s, and the p50 of reads rose from 2.7 to 5.1 ms. At 1,300, the times were 17.0 and 16.9 s, and 5.3 and 8.7 ms. It was one `Sleep` in `runReadIndexRounds`, and was not committed.
