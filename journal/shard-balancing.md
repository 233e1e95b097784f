# Shard balancing

## Problem

Shards need voters on distinct hosts and zones, an even spread of replicas and leaders, and splits
and merges. Repairs must not depend on the control shard's quorum, and moves must come to an end.

## Who decides

Only the last option was built.

| Option | Verdict |
|---|---|
| A scheduler on the control leader | Has exact counts, but repairs stop with it. |
| Rendezvous hashing | Cannot thrash, but is uneven when shards are few: of 5 leaders on 4 nodes, 3 or more share a node with probability 424/1024. |
| Each leader plans for its shard, from the counts in the directory | Kept. The hash only breaks ties. |

A move is optional unless it repairs something. It must strictly improve the zone spread or the
counts, it waits a random delay that grows with the number of shards, and it needs the shard's last
change to be published. Without that last rule, all shards would move to the same node while the
directory is frozen. In `TestPlansConverge` (40 shards, 3 to 18 nodes, 30 seeds) the moves end with
replica and leader counts within 2 of each other. [idle-cost.md](idle-cost.md) has the changes to the
delay that 1,000 nodes needed.

A stopping node hands over its shards, and then looks like the best target for leadership. In
simulated time, one refused handover back to it stalled saves for 1.1 s. The node now announces
the stop and is marked suspect first.

## Splitting by load

[hot-ranges.md](hot-ranges.md) has replaced the rule of the next paragraph.

The median of the recently requested keys is a poor split key by itself. With one hot key it divides
nothing, and with a sequential writer it leaves a cold shard behind every interval. A key is used
only if it still has a quarter of the requests on each side one interval later. Concurrent builds
with increasing numbers pass that test; their range is split again as it advances.

The limit on load splits counts the busy shards of a kind, not all of them, because the cold shards
that such a prefix leaves behind would use it up. It is one busy shard per host.

The defaults (1,000,000 rows, 5,000 operations a second, 5 voters from 12 hosts) are estimates. No
benchmark has tuned them.
