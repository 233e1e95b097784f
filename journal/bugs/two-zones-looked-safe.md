# Two zones looked safe

**Found by** a model's review of the product as a new user.

**Symptom.** Eight nodes in two zones were healthy, with `scheme_survives_zone_loss`. After the loss of one zone, most requests got 503 while `/-/ready`
returned 200. `status` listed each silent node by itself, and showed Distinct and the savings as exact.

| Cause | Fix |
|---|---|
| The only figure for zones covered content. A majority of voters cannot survive the loss of either of two zones. | `tolerated_zone_failures` covers both, and comes with an action. |
| Exactly half of the hosts counted as a majority if one namespace shard had its quorum there, and a node with a control leader checked nothing. | A node is not ready once, for 10 s, a random pair of a namespace and an index shard has both quorums in under half of the cases. It samples 12 of each kind. |
| A total was marked only if some shard had no live voter at all. Without a leader, nobody measures the reclaimable bytes: Distinct went from 65 to 118 MiB in one test. | Without a quorum, Distinct is an upper bound, Deleted a lower one, and the saving unknown. |
| Each node was its own problem. | `zone_unreachable` replaces those of a zone in which no node answers. |

**Why the figure is at most 1.** No entry records its zones, and placement provides only for one: three replicas may be in two zones. The figure therefore follows
from the placement rule, and is 0 whenever something may break that rule: a silent host, missing or misplaced blobs, zones without space, or a code that is too wide.

**Rejected.**

- A problem for two zones. The cluster would never be healthy, and real problems would go unnoticed.
- The node's record that some content was confined to its zones. It lasts until the members change, also after that content has got a narrower code.
- Readiness by the node's own error rate. It would recover as soon as the load balancer sends nothing.

**Cost.** If a little over half of the requests fail, a load balancer that removes all nodes fails the rest. A node without a control leader calls up to 152 nodes every 2 s instead of 32.

**Limit.** Until an upgrade from version 4 is finalized, nodes cannot report codes that are too wide, or a blob too large for the other zones.

**Tests.** `TestZoneToleranceCoversQuorums`, `TestOutageOfAZoneIsOneProblem`, `TestNodesAreNotReadyWhileMostRequestsLackAQuorum` and `TestFigures`.
