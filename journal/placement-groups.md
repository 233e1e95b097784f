# Placement groups

With an independent choice of hosts for each of 180 million files, nearly every set of three hosts holds all replicas
of one. The earlier [copysets](copyset-width.md) bounded only pairs. Groups had to cover widths from 2 to 20, follow
from the membership alone, change little when a host joins, and fill unequal hosts evenly.

## Options

| Option | Result |
|---|---|
| A table of groups in the control shard | Not built. Repair would depend on control, and the table would need its own balancer. |
| Each group a weighted rendezvous hash of all hosts | Not built. A host in 10 groups gets a load that varies by about 30%, which is paid in disks. 32,000 triples at 1,000 hosts would take 32 million hashes for each change of the membership. |
| Permutations cut into disjoint groups | Not built. By calculation it has (m+1)/2 times fewer fatal sets for equally many partners, but one join shifts every later group. |
| **Overlapping runs on hash rings** | Each host is in equally many groups, and a join changes one member of those around it. |

## Number of rings

`go test ./internal/service/content -run '^$' -bench PlacementGroups -benchtime 1x` places 200,000 files with the
production code, in one zone. It then estimates by sampling how many sets of m+1 hosts share a file. All figures are
modeled. Each cell has the chance that losing 1% of the hosts at once loses a file, and the minutes to repair a host
for each terabyte of compressed content per host, if each partner sends 100 MB/s.

| Hosts | Scheme | 1 ring | 4 | 8 | 16 | 64 | Independent |
|---|---|---|---|---|---|---|---|
| 400 | 3 replicas | 0.016%, 168 | 0.061%, 50 | **0.12%, 31** | 0.24%, 20 | 0.96%, 9 | 7.2%, 3 |
| 400 | RS(4,2) | **0.15%, 167** | 0.61%, 55 | 1.2%, 38 | 2.4%, 24 | 9.1%, 12 | 71%, 4 |
| 400 | RS(6,3) | 0.002%, 167 | **0.008%, 63** | 0.017%, 42 | 0.034%, 27 | 0.14%, 14 | 2.3%, 5 |
| 400 | RS(16,4) | 0, 167 | 0, 78 | 0, 53 | **0, 37** | 0, 21 | 0, 9 |
| 1,000 | 3 replicas | 0.092%, 171 | 0.32%, 49 | **0.62%, 28** | 1.2%, 19 | 4.4%, 9 | 13%, 3 |
| 1,000 | RS(4,2) | **0.75%, 169** | 2.9%, 50 | 5.7%, 33 | 11%, 21 | 36%, 9 | 94%, 3 |
| 1,000 | RS(6,3) | 0.028%, 168 | **0.11%, 52** | 0.23%, 37 | 0.45%, 22 | 1.8%, 10 | 12%, 3 |
| 1,000 | RS(16,4) | 0.012%, 168 | 0.048%, 67 | 0.094%, 43 | **0.19%, 29** | 0.75%, 14 | 9.0%, 5 |

The last column is limited by the 200,000 files, and approaches 100% with a real number of them.

Independent failures do not decide anything. At 2% per host and year, every cell loses data less often than once in 30
million years.

The first version had 8 rings for every scheme. That was wrong at both ends. RS(4,2) caused nearly all of the risk, and in a
large cluster it holds only files of under 384 KiB, so its repair time hardly matters. RS(16,4) holds the bytes and little
of the risk. Each scheme now has the most rings that keep it under 1% at 1,000 hosts and that its bytes justify.

Repair is slower than the number of partners suggests. A direct neighbor on a ring shares 19 of a host's 20 groups
there, and the farthest one shares 1, so the busiest partner sends several times the mean.

## Unequal hosts

There are no weights. A group skips a host that is 5 points fuller than the cluster. With every second host twice as
large and the cluster 75% full, the fullest host was at 79.7%. Skipping creates further groups: the chances of the
chosen counts rose 2.8 to 5.3 times.

## Voters

A shard's planner has no memory, so it cannot follow a move of five replicas to any group that it likes. Its ID therefore selects
16 groups. It takes the one that has most of its voters, and of those the least loaded. `BenchmarkVoterGroups` in
`internal/background/balance` grows a cluster by splits.

| Hosts, shards | Chance that 1% of the hosts take a quorum: by load alone; in groups | Replicas per host: by load alone; in groups |
|---|---|---|
| 400, 1,900 | 0.53%; 0.088% | 23–24; 10–31 |
| 1,000, 6,400 | 3.3%; 0.42% | 32; 13–39 |

The balance is worse, so groups begin only at 128 hosts.

Five voters now begin at 8 hosts. The old rule returned to three at a quarter fewer hosts, which is exactly the six that
survive a pair. They now keep five, and survive a second pair.

## Nodes without a replica

On 400 hosts in 25 zones, some node had no shard replica in every sample. It was not slow. A group skips a node whose zone it has already, so **a node that directly follows one of its own zone on the ring is only in the group
that begins at itself.** That is one node in 25 there, and one in three with three zones. Shards relocate only from nodes above 125% of the mean, so nothing fills a light node.

| `BenchmarkVoterGroups`, 400 hosts: fewest replicas, 5th percentile, most | 1 zone, mean 28 | 25 zones, mean 23 | 3 zones, mean 23 |
|---|---|---|---|
| A destination begins at a random position, as now | 7, 18, 36 | 0, 8, 29 | 0, 3, 39 |
| At a random node | 10, 19, 36 | 1, 8, 29 | 0, 3, 39 |
| At the lightest of 8 random nodes | 9, 18, 36 | 0, 10, 30 | 0, 3, 41 |

Neither change helps, because the other five nodes of that one group are full, and neither was committed. A remedy needs a ring on which the zones alternate, which would move the voters of every running cluster. It is not built.

## Found in review

The groups first applied their own zone limit. The only host of a mistyped zone then got a fragment of every file. The limit
now comes from the planner's topology.

## Small clusters

On 6 hosts, a node's successors on 8 rings often omitted a peer, which then got none of its replicas:
`TestFullNodeMovesBlobsAway` failed in 50 of at most 200 runs. Up to 9 nodes, every eligible peer is now a partner.
