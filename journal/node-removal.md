# Removing a node that can still seal

## Problem

Found by reading the code. An upload seals on a draining node, `node remove` finds nothing listed, and
`Commit` then lists the removed node. The client gets 201, the operator erases the disk, and one copy is left
until repair notices. A repair's `SetReplicas` has the same race.

## Options

| Option | Verdict |
|---|---|
| The node refuses seals once it drains; fence the index at its last seal; scan | The first guess, and wrong. A dead or paused node reports no last seal. When it wakes, it adopts the current epoch from the first message, before it learns its role, and seals above the fence. |
| The coordinator checks the role before `Commit` | Its view can be as stale as the node's, and it may be that node. |
| A node seals only under a lease of epochs from control | Exact, but saves would stop while control has no quorum. |
| Each removal advances the high bits of the epoch, and a node uses only those that its mirror knows | Exact, but every reclaim delay and recorded result would expire at once. |
| Each index shard stores the retired nodes, and refuses to list their blobs | Kept. The check is in the log, so no view and no delay matters. |

Only the last was built. The list is a row and not a field of the shard's state, because the state is
rewritten with every batch and the list only grows, by 9 bytes for each removed node. A `Commit` of new
content reads that row; a duplicate does not.

The refusal is permanent, so a removal that has begun must not be canceled. That is why the role `retiring`
exists, and why the control leader finishes the removal and not the caller.

A link can be acknowledged while its blobs are still in an outbox. The removal therefore first waits until
the watermark has passed the node's last known seal, and retires the node only then.

A drain used to skip entries without refs and wait for their reclamation. They can be linked at any
moment, so they now move, after all others.

## A duplicate that counts on a lost node

A duplicate lists no blob, so the index cannot refuse it. A node that was only paused when the operator declared it
lost could confirm its copy to a coordinator that had been cut off too (`TestStaleCoordinatorDoesNotCountOnALostNode`).

| Option | Verdict |
|---|---|
| Raise the namespace floors after the declaration | Fences only cached lookups. |
| Every message carries the number of losses | A forced recovery can lower it, which would stop all saves. |
| Each namespace shard stores the retired nodes | Exact, but a row read in every `Link` on every replica. |
| `Link` names the confirming nodes, and its leader compares them with its own members | Kept. `declare-lost` reaches every node that is alive, which a leader with a quorum is. |

## A link whose blobs the index refuses

The index's refusal came too late for the link. A coordinator with stale members sealed on two retired nodes, and `Link`
replaced an acknowledged file by one whose entry listed nothing. The save answered "outcome unknown", but the old file
was gone and the new one unreadable (`TestLinkToRetiredNodesKeepsTheOldFile`).

| Option | Verdict |
|---|---|
| The leader also withholds the acknowledgement for a retiring node | The first guess. It changes nothing: that save was never acknowledged, and its link has applied. |
| The leader checks its members before it proposes | Its view can be stale too. |
| Each namespace shard stores the retired nodes, and fences such a link | Kept. The objection above no longer holds, because a shard now caches its setting. Duplicates do not look at it. |

A shard does not record this refusal as the command's result. A save with an idempotency key keeps its command ID when it
seals again, and would get the refusal back until the key expired.
