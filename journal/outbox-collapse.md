# A healthy cluster that refused deletes

## Problem

On 704c5f7, 8 parallel `rm -r` of Go's `src` tree on 12 healthy nodes failed in one of four runs on a 32-core VM, with
"the namespace shard did not answer". No logs were kept. The guesses were a crash, a frozen shard whose merge never
ends, and a route that stays stale after a move. All three were wrong.

On 8-core VMs the same job failed in 6 of 15 runs, after 75 to 78 s. The good runs took 5 to 42 s. The loop kept the
logs, and took goroutine dumps and CPU profiles of all nodes 14 s into the deletes. No node had exited, and no shard merged.

## Causes

The clients delete about 40,000 paths of one shard in three seconds. That fills its outbox, so commands start to wait,
and the overloaded leader is replaced. Two mechanisms then kept the overload going.

1. **Waiters polled.** Each checked the backlog every 20 ms, and gave up after 100 checks instead of after 2 s. Three
   former leaders had 29,000 to 43,000 such goroutines, which took 55 to 65% of the CPU of two of them. The checks slowed
   down, the wait outlasted the router's attempt, and each repeat added a waiter. The delivery of the outbox starved.
2. **The router believed a deposed leader.** While an attempt is late, the router asks the other replicas who leads, and
   repeats all waiting requests if the answer changes. A former leader whose goroutine is busy still names itself. The
   router thus alternated between two nodes, and sent every request again each time. With only the first cause fixed,
   the two had 197,000 and 123,000 queued commands, although the coordinators had about 20,000 deletes in flight.

Batched deletes hide both, because they make a hundred times fewer requests: 9 of 9 runs took 3 or 4 s without either fix.
Thousands of clients with single requests would still have met them.

## Options

| Option | Result |
|---|---|
| Poll less often, or bound the wait by time only | Not built. The cost would still grow with the waiters. |
| Refuse commands while the outbox is full | Not built. The router repeats them, which is polling across the network. |
| **Waiters block on one channel,** which closes when the backlog falls or the leadership ends | Chosen. |
| Cancel a request on the leader when its caller leaves | Not built. It needs a new kind of frame, and a command that is already in the log still costs its apply. |
| **Answers carry their term,** and only one from the highest known term makes the router repeat its requests | Chosen. It adds one integer to a response. |

To separate the fixes from batching, they were applied to 704c5f7 and run in the same loop.

| Build | Runs | Failed | Seconds for the deletes |
|---|---|---|---|
| 704c5f7 | 15 | 6 | 5 to 78 |
| With blocking waiters | 23 | 2 | 4 to 81 |
| With both fixes | 23 | 0 | 5 to 10 |

## Checks

`TestSlowLeaderGetsNoRepeatsBecauseOfItsStalledPredecessor` fails on the old router with the error of the clients.
`TestNoRequestFailsOrStallsDuringSplitsMergesAndMoves` bounds the latency of every request while shards split, merge and
move with full outboxes. It runs on a simulated clock, so it cannot see a lack of CPU; `scripts/measure-trees.sh` can.
