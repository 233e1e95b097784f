# Nodes that were cut off together stayed ready

**Found by** a model's independent test of the operator's commands.

**Symptom.** Two of five nodes answered `/-/ready` with 200 while all their requests failed.

**Cause.** An exchange with any peer counted as contact with the cluster.

**Fix.** A node without a control leader calls up to 32 members. It is not ready once most of their hosts have been silent for 10 s.
Exactly half suffice if they have the quorum of a namespace shard. A first version counted nodes, and accepted any half.

**Cost.** The same happens if most hosts crash and take control's quorum, which a node cannot tell from a partition.

**Test.** `TestNodesThatAreCutOffTogetherAreNotReady` and `TestOneHostWithHalfOfTheNodesIsNotReadyAlone`.
