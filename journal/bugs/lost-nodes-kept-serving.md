# Nodes that were declared lost kept running, and destroyed new files

**Found by** a model's independent test of the operator's commands.

**Symptom.** Three of five hosts were declared lost during a partition. After it they stayed ready, and their audit released the refs of the
real cluster's new files.

**Cause.** Only a node's own copy of control evicted it, and the lost side had its own control leader. No node refused a lost one, so even
one that was about to exit could release refs first.

**Fix.** `rpc.Losses` is one durable list that only grows. Every survivor stores it before any shard is forced. An endpoint sends nothing to
a listed node, and accepts no request or response from one. A response carries the list if the request had another digest, which tells the
lost node too.

**Cost.** Up to 9 bytes in each request. A `declare-lost` that fails after it has stored the losses can no longer be undone by starting the
nodes. Hosts that stay cut off cannot know, and serve their own clients until they reach a survivor.

**Test.** `TestPartitionedMajorityExitsAfterItWasDeclaredLost`, and the mutation `forced-serves-lost-nodes`.

**Faults of the first version,** found by a model's independent test of it:

- A member relayed a lost node's own, mistaken declaration, which evicted the real cluster. Each loss now names the node that declared it, and
  is ignored where that node is lost (`TestLostNodeCannotEvictOthersThroughAMember`). The relaying member itself [must be emptied](conflicting-recovery-evicted-the-cluster.md).
- Hosts that had joined the lost side kept its control shard running. Their leader now adopts the newer lineage of a member that it calls
  (`TestNodesThatJoinedTheLostSideRejoinTheSurvivors`).
