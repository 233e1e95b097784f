# Elections and refusals under load

## Problem

On 400 hosts, each minute of a steady peak logged 400 elections and 400 snapshots. At three times that load, requests hung for 30 s, and
the nodes logged 1,893 elections. The log did not say why.

## Why nodes elect

An election now has a cause, and a snapshot a kind of recipient. In runs of 12 nodes at a steady load, each election was a `handover` or a
`new_shard`, and each snapshot went to a learner. So these are the balancer's moves and the splits. The full-size run fits that: its fullest
node fell from 52 to 43 replicas during the peak. Its logs cannot prove it.

We did not reproduce the elections of the overload.

| Load | Elections |
|---|---|
| 10 nodes on 4 cores at over twice their capacity, with a p50 of 1.3 s | None, with and without heartbeats |
| 8 nodes, of which the only namespace leader shares its core with 30 busy loops | None, with e0dbde8 and after |
| 24 nodes of one core, 5,000 files a second on one namespace shard, p50 of 3 to 9 s | 2, 0 and 0 in 20 s before. After: one `timeout`, none, and one `silent_leader`. |

Reading the code gave three ways in which a busy leader lost its shard. The followers of an active shard timed out after 0.6 s, and each late
call made it active; [it now stays idle](idle-writes.md). A log write that waited for the processor looked like a stalled disk, and the leader handed
over. That timeout, and the one for a blocked goroutine, now grow to 3 s on a saturated processor. The third remains: a node that sends no
frame for 80 to 800 ms cannot be told from a paused one.

The right half of a split had no leader for 100 ms, and under load at times for 1.3 to 2.8 s. The leader asked for pre-votes before its followers had
created their replicas, and asked again at its next tick. A new replica now announces itself.

## Shedding

| Option | Verdict |
|---|---|
| The leader refuses | Not built. A read costs little more than its refusal, and the queue is in the Go scheduler, before any handler. |
| A router refuses by latency alone | Not built. Claims, full outboxes and failovers are slow on purpose. |
| A router refuses while its oldest call is late | Not built. It admits a time's worth of requests, which grows with the clients' retries. |
| The leader reports that it queues, and each router limits its requests in flight | Kept. |

The case that it is for needs hundreds of routers, each with too few requests to batch. We ran that only on a simulated clock. One router offers twice the
capacity of a leader for 20 s. The leader serves over 90% of its capacity, no answer takes 4 s, and each refusal comes within 100 ms.

**The first version seems to have hurt a small cluster.** It lowered each limit to one. On the 24 nodes above, the old build finished the 20 s of load
after 27, 29 and 39 s without a failed save or read. The new one logged 10,573 failed requests in one run, and two did not finish in 50 s. It also wrote a third
replica, and the generator was near its limit too, so the cause is not certain. But 24 routers already bound their calls by batching, and a refused
save is sent again in full. The limits now sum to at least 1,024, which leaves such a cluster alone. Its overload still queues at the coordinators, for
up to 10 s at their admission, so the goal of quick refusals is not met there.

That first version also ran on 96 hosts. At the design peak's load for each core, one run had 5 elections in 55 s, all handovers, and shed nothing. In
another, one VM was starved: of 35 elections, 28 were handovers, 4 for a silent leader and 3 timeouts, and the routers refused 6,534 requests. A fill had
2,980 refusals, and was a fifth slower than before, though with twice the splits and moves. Those two runs logged 1,380 and 2,268 saves with an unknown
outcome. A router could refuse the second attempt of a command, which causes that. It now refuses only first attempts. Neither change has run on many hosts.

## Two witnesses of six voters

This is not built, because shards have five voters. A read asks a majority, but it needs only to intersect each quorum of an election: the leader
and two of five followers. That is unsafe right after a change of the members. A candidate whose configuration is one change old, with five or seven
voters, can win without any of those three. The leader would first have to commit an entry that it proposed after it had applied the change. Each possible
winner then has that entry and its commit index, and Raft lets it campaign only once it has applied the change too.

Shards now have six voters, and that condition turned out not to suffice: [a copied disk defeats two witnesses](six-voters.md#two-witnesses-are-unsafe).
