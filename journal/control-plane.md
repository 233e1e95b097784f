# Control plane

## Problem

Every node needs the members, the shard directory and the tokens on the request path. Reads and
saves must continue while the control shard has no quorum, also on a node that has just restarted,
and an idle node's traffic must not grow with the cluster.

## Spreading changes

Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Gossip | A second port and key scheme, and tokens and shard descriptors would still need the ordered log. |
| Polling every 1.5 s | A new cluster needs several rounds of join, publish and learn, each costing one interval. |
| A long poll as a shard query | After 150 ms the router probes the other replicas every 50 ms, which wakes the shard. Every idle node would do that all the time. |
| A long poll as its own RPC, answered from the leader's mirror | Kept. |

Because the answer comes from a mirror and records carry versions, any node can give it. One RPC
therefore serves as heartbeat, as join, and as the fallback while no leader answers.

| Measured on a busy 2-core VM | Result |
|---|---|
| Calls per idle node and second, simulated, 4 and 32 nodes (`TestIdleCallRateIsIndependentOfClusterSize`) | 0.50 and 0.65; the leader calls nobody |
| Idle CPU and resident memory, 5 processes over 40 s | 0.7–0.95% of a core, 32–34 MiB |
| One directory change with 1,000 members and 8,000 shards (`BenchmarkMirrorUpdate`) | 1.1 ms of wall time per node |

In an idle profile, 83% of the samples were the Go scheduler waking for timers, so the margin to the
1% goal depends on the number of wake-ups and not on their work. The leader's own cost grew with
the cluster until heartbeats were relayed along a tree: see [idle-cost.md](idle-cost.md).

## Returning disks

The first idea was that a disk whose node had been succeeded should wipe itself and join as new. That
destroys blobs that may be the last copies. It now rejoins under its old ID, which is no different
from an old disk: replica IDs are never reused and its blobs are reconciled. Only a node that the
operator removed or declared lost stays out.

Succession goes by address, so two machines that both advertise a loopback address would evict each
other in turn. The leader therefore calls the address back before it registers a node.

A forced recovery of the control shard can reuse versions that mirrors have seen. The cursor has a
lineage, taken from the gap that a forced recovery leaves in the generation, and a newer lineage
replaces the mirror.

## Known costs

- Tombstones are never pruned: about 100 bytes for each revoked token and merged shard.
- A node that is cut off accepts a revoked token. The alternative, a lease, would stop all requests
  when the control shard is down.
