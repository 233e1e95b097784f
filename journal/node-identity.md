# What proves that a disk is gone

## Problem

A recovering replica counted "another node answers at this address" as the report of a lost voter.
With one restored disk and two swapped addresses, 12 acknowledged changes were undone
(`TestAnotherNodeAtAnAddressDoesNotStandInForAVoter`). Control drew the same conclusion: a new node
at a member's address removed that member, so its content was reported lost while its disk was only
unmounted (`TestContentOfDisplacedMembersIsNotLost`).

## Options

These were settled by counterexample.

| Evidence of a lost disk | Counterexample |
|---|---|
| Any other node at its address | Two nodes swap addresses. |
| An empty node at its address | An address is reused for a new host. |
| An empty node with its address and its `--host` | The disk is not mounted, or has moved to another machine. |
| A timeout | A long power cut. |
| The operator says so | None. We chose this. |

The cost: with 3 voters, an emptied disk plus a restart before its replicas are replaced now needs
`recover declare-lost`. It used to heal unaided, by the unsafe rule.

## The displaced member

Copying is always safe, so a member whose address a new node takes is dead at once. Its record loses
its address. That one change stops the calls to the wrong node, and makes the member register again if
it returns. Only a new or returning node displaces others: two known nodes that swap addresses
would otherwise start a repair.

| For its record | Result |
|---|---|
| Keep it until `node remove` | Each replaced disk needs a command, or stays a problem in `status`. |
| Remove it for good when nothing lists it | A disk that was only unmounted refuses to start. |
| Remove it when nothing lists it, and let it return | Chosen. Nothing then depends on whether the disk exists. |

## Finding moved nodes

Without a control leader, a node learned a new address only from its owner. If all nodes had moved
and shared one join address, they all found that node and never each other
(`TestMovedNodesFindEachOtherWithoutControl`). They now pass on the addresses that they have heard.
That needs an order between two addresses of one node, which [incarnations](incarnations.md) provide.

The first version let such a hint hide the recorded address until the node reached a control leader.
If the hint was a stale address of that leader, it never did: 2 of 2,500 simulation seeds. A changed
record now drops the hint, and a node without a leader tries both addresses.

## The only voter

An image of the first node from before the second joined names one voter for every shard. Restored without a
current `--join` address, it elected itself and admitted empty nodes, which made a second cluster with the same ID
(`TestOldDiskOfTheFirstNodeFormsNoSecondCluster`). Nothing on that disk tells it from a plain restart.

| The only voter leads | Counterexample |
|---|---|
| At once | Its entries conflict with the real leader's in the same term. |
| After a sync with any peer, or at once if it knows of none | Our first fix. The image knows of no peer, and an empty node that it has just admitted counts as one. |
| After a repeated `init` | Provisioning scripts repeat `init` at every start. |
| After a report from every member, by a list from a control leader, or after a command for this purpose | None. We chose this. |

The cost is one command if the first node restarts before the second joins.
