# Moves of voters after a split

## Problem

Five minutes after the fill of 400 hosts, a steady peak still logged about 400 snapshots and 400 elections a minute. The fullest host
had 42 to 49 replicas for the whole run, at a mean of 19, and some had none.

From 128 hosts, a shard's ID selected 16 [placement groups](placement-groups.md), and it moved to the one with most of its voters.

- The right half of a split has a new ID, so it moved up to five voters, also if its hosts had few replicas.
- Once a shard was in one of its groups, it never left, however full those hosts were. A group that shared one host with the parent's won
  against an empty one.
- Each of the five steps drew its own delay, from a window that grew with the number of shards.
- All index shards have about the same size, so they split, and moved, together.

## Design

| Part | Rule |
|---|---|
| Group | A shard belongs to the run of the ring that has most of its voters, whatever its ID. Both halves of a split stay. |
| Relocation | All voters move only if one of them has over 125% of the mean replica count, and the least loaded of 16 random groups would still have no more load than the origin without the shard. The load is the sum of the squared counts. Shards that have a learner do not count for the origin, so not all leave. |
| Busy shards | They count only each other, so the halves of a hot range part, and cold shards cannot displace them. A shard stays busy down to half of the rate that made it so. |
| Memory | The leader holds the destination, leaves last, and delays only the first step. Its successor finds most voters in the new group. |
| Split size | An index shard splits at 75 to 100% of `--split-rows`, by its ID. |

## Options

| Option | Result |
|---|---|
| Keep the groups of the ID, and leave only an overloaded one | Not built. After the first step, a move away looks like the join of a node into the run, which would then cost five moves instead of one. |
| Store the destination in the descriptor | Not built. It changes a format to save the two moves that an early change of leader reverts. |
| Compare groups by their fullest node | Built first. It jammed: a gap of fewer than five empty nodes borders on full ones, so 13 of 128 hosts stayed empty and the fullest had 1.7 times the mean. |
| Compare groups by their sums | A full node between light ones stayed full: 29 replicas on the fullest of 400 hosts, at a mean of 19. |
| **Compare groups by their sums of squares** | 26 there. With 128 hosts in 8 zones it is still 1.7 times the mean: groups skip nodes of a zone that they have, so some nodes are in many more groups than others. |

## Results

The model is `BenchmarkVoterGroups`, in which shards split and settle one at a time.

| Hosts, shards | Replicas per host: before; after | Chance that 1% of the hosts take a quorum |
|---|---|---|
| 400, 1,900 | 10–31; 11–30 | 0.088%; 0.078% |
| 1,000, 6,400 | 13–39; 12–40 | 0.42%; 0.36% |

When all 765 shards on 400 hosts in 25 zones split at once, the same model moves 110 voters. Before, each of the 765 right halves moved up to five.

130 nodes in 13 zones ran in one process, in simulated time, with a split size of 40 rows and 15 saves a second for two minutes. Each column is one run.

| | Before | After |
|---|---|---|
| Shards | 198 | 222 |
| Replicas added | 534 | 502 |
| Last move, after the end of the fill | 210 to 240 s | under 30 s |
| Replicas on the fullest host, over the mean | 2.9 | 1.8 |
| Hosts without a replica | 11 | 2 |

A fill from nothing thus moves nearly as many voters for each shard as before, since the empty hosts must get their share. The moves now end, and end nearer to balance.
The split size and the rule for busy shards were not measured by themselves, and nothing was measured on 400 hosts.
