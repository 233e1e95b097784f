# Seeds that did not converge

On a0c554b, seeds 701 and 2684 ended with a node that was never marked alive, and 2120 with content on a
destroyed disk. The first guess was address discovery. It caused none of them.

## 2684: the only voter of an old disk

A truncated log took the first node back to when it was the only voter. The recovery filter dropped
outgoing vote requests, and it needed none: the control shard had two leaders in term 3.

| Option | Result |
|---|---|
| Also drop its vote for itself until it has the required log | Needed, but a disk that knows no other voter requires no log. |
| Repeat the handshake when the shard map learns a newer descriptor | Needed, but an isolated node wins first. |
| Wait for every join address | One unused address blocks the cluster for ever. |
| The first two, and wait for the directory of one peer if any address is known | Chosen. One host accepts no save, so the wait costs little. |

The survivor of a forced recovery does not wait, because it may have no peer. A disk that dates from before the
second node joined, started without `--join`, still cannot be told from a cluster of one node. The same holds if
the only peer that answers is an empty node.

## 701: a superseded process that nobody refused

Only one peer had heard of a twin, which was then deleted. The peer discarded the responses of the original,
the control leader, and the original had no reason to call it.

| Option | Cost |
|---|---|
| The recipient's incarnation in every request header | 9 bytes each, and calls by address have no recipient |
| A message to the sender of a discarded response | Chosen. Nothing on other calls. |

## 2120: half a forced recovery

A replica that one survivor was restarting could not report to another, so `declare-lost` failed after it had
restarted every shard. `recover resume` then erased the only record of the loss, and the three nodes counted as a
mass failure, with ten times the dead timeout. They could also have returned with their old quorum.

The command now repeats a failed round. `resume` is refused while a loss is unrecorded. Recording it instead would
evict a node whose disk the operator has since found. A second `declare-lost` adds to the unrecorded list, because a
shorter list would otherwise erase that record too.

## 10208: the removal of a working voter

This seed failed on 9f65907. One of three voters had lost its disk. Control recorded a second as dead, although it
had just rejoined, and the balancer removed it to make way for a learner on the same host. That left no quorum. Every
removal now requires a current majority of the remaining voters. Promoting the learner instead was rejected,
because two of four voters could then be lost with one host.

## 185: a split that no survivor applied

This seed failed on d3bc6e4. Two voters split a shard while the third was isolated, added a replica to the left half,
and were lost. Forced recovery chose the new replica for its longer log. Its snapshot then deleted the third voter's
rows of the right half, which were the only copy, and no node had a replica of that shard to restart.

Forced recovery now first collects the descriptors of all surviving replicas. If no right half survives, it continues
from a replica that precedes the split, and discards the left half's later changes. Creating an empty right half was
rejected, because it loses every row. A range of which no survivor has any rows still stays without a leader. So does
a right half whose left half kept its quorum, or was split again into a shard that survives.

## A node whose peers all moved

Reading the discovery code found one more case: a node that kept its address while all others changed theirs
knew no valid one, and nobody called a dead member. The control leader now calls up to 3 silent members every
5 s, and a node without a leader also syncs with its last caller.
