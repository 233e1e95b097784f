# Idle cost in a large cluster

## Problem

A node's background cost must not grow with the cluster. The control leader answered every heartbeat:
among 400 idle nodes it used 13% of a core and 251 MiB, and sent 75 kB/s. The median node used 0.55 to
1.1% of a core, against a goal of 1%. Thousands of shards had never been measured.

The runs below had 1,000 nodes on 10 or 20 VMs of 8 cores. Each figure is from one run, and a range
covers the medians of the VMs.

## Heartbeats

Only the last option was built.

| Option | Verdict |
|---|---|
| Gossip | Detects failures at a constant cost, but reports and ordered records would need a second mechanism. |
| A longer interval in larger clusters | Detection would take minutes, and the leader keeps a connection for each node. |
| Neighbors watch each other and alert the leader | A node that fails together with its watcher is found one timeout later, and a lost report stays lost. |
| A tree that relays changes | Kept (e0a97e5). |

The members, in ID order, form a heap with 8 children for each node. Nodes need not agree on it: a
parent accepts any child, and always has the lower ID, so there is no cycle. A heartbeat carries the
descendants' changed reports and a checksum of all their versions. A mismatch, after a lost or reordered
message or a restart, makes the child send everything again.

The price is detection time. A node below a relay is suspected after about 8 s instead of 5, because
the timeout starts when the relay drops it. Starting it earlier would suspect the children of a failed
relay before they have bypassed it. Clusters of up to 8 nodes have no relays, so the simulation also
runs with 1 and 2 children for each node.

## Wake-ups

| Build | Median % of a core | Maximum |
|---|---|---|
| The tree, and timers aligned to the system clock (3988b3d) | 0.47–0.63 | 2.7 |
| Without Pebble's scheduler ticker (11e2287) | 0.12–0.35 | 3.9 |
| Leader probes no longer wake the shard (343fa36) | 0.12–0.20 | 0.82 |

The guess was that our own one-second loops were the cost, and aligning them changed little. It was not
measured by itself. A profile then showed that Pebble's compaction scheduler polls every 100 ms. Its only
exported variant without the ticker is named for tests. It still starts a waiting compaction whenever
another one ends.

The maxima were a bug in the new early election. A follower that ticks in phase with its leader often
counts two ticks between heartbeats. Its probe marked the leader active, so some shards never became idle.

## 6,200 shards

Reading the code showed that each leader copied the whole directory several times per check, and scanned
it for retention rules. A node now summarizes each version once (0ba0783). The old code was not run at this
size. The shards came from 192,000 paths with `--split-rows 100`, and the balancer failed four times:

| Rule for optional moves | Result |
|---|---|
| A delay of 100 ms for each shard in the cluster | Not run. By calculation, the halves of a busy shard share a leader for 5 minutes. |
| Divided by the number of nodes with the fewest replicas (859c81c) | Moves planned for many targets all went to the last few: 283 replicas on one node, against a mean of 17. Load average 200. |
| A new delay for each new target (6a8e4b3) | Load average 25, but the emptiest node gained one replica in 30 s, while the nodes of a splitting range reached 1,067. |
| All nodes below the mean are targets (1c9be7f) | 1,025 to 750 in two minutes. Of 238 leaders on the fullest node, 217 waited to publish. |
| No repeated publications, and no limit per key on the control shard (0447921) | 558 to 165 in 100 s, then to 91 in three more minutes. |
| The fullest nodes first (c1524cc) | 62 to 50 in two minutes, with 28 on the emptiest node and a mean of 31. Not run to the end. |

The last four rows continue one cluster across restarts, so they do not start from equal states. Those
restarts had the inventory audit patched out: 1,000 nodes that each call every index leader need a million
connections, on 20 VMs. A first attempt to create all shards at once on 80 cores overloaded them, with a
flat profile.

A few dozen shards never settled. Their row counters were too high by more than the 100 rows of the
limit, so they split off single rows, which merged back. 1133a85 did not end that. f7af83b splits such a
shard in its real middle, and was not run at this scale. [The figures](scale-measurements.md) include that churn.

## Connections

Each connection had 272 KiB of buffers, and a loaded node has up to two for each peer. They now start at
1 KiB and grow with the traffic (5e02469). The gain was not measured by itself. The node that 1,000 others
joined at once had 342 MiB two minutes later without the change and 394 with it, so that peak has another
cause, which was not profiled. In a third run it had 123 MiB after 160 s.

That change had a bug, found in review: the buffer for a TLS record grew in a temporary slice, so a stream
of 1 MiB blocks allocated every record anew. `BenchmarkBulkFrame`, alternately on a busy 2-core VM:

| Per 1 MiB frame | With the bug | Fixed |
|---|---|---|
| Allocated, kB | 1,051, 1,056, 1,052 | 5.6, 1.0, 5.4 |
| CPU time of both ends, ms | 2.18, 2.89, 2.81 | 1.62, 1.98, 1.74 |
