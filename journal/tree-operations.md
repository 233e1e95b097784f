# Trees in audits, recovery and policies

This is part of the [design of trees](tree-reclamation.md). The model covers none of it. [The manual](../docs/internals/trees.md#forced-recovery) has the rules.

## Problem

Every job that compares links with refs assumes that a ref's path has a link with its ID. A tree adds refs without a link, and the relation between subtree entries and child lists.

## Refs

The options were a second audit for trees, or to let the existing one see more refs. The second needs only these rules:

- The path of a list's or a hold's ref is its group. A list ID is 12 random bytes and 4 zeros, and the ID of its ref at position p has `(p+1) << 8` in those four, which leaves the last byte to `deriveCommitID`.
  A hold's ID is the 8 random bytes of its lease, and 8 of the SHA-256 of its kind, its fingerprint and whether it has a list. A `Stage` is refused if that ID is held for another content.
- `RefResolver` finds a ref present while its hold exists or its use count is positive. `RefScanner` yields those refs, and on the index's side the subtree refs too.
- The sums count them all, and the hash includes the kind. `Stage` dates an addition with its epoch, and a removal has the epoch of its release. Borrowing changes no sum.
- An audit releases a subtree ref with the ordinary command, after the resolver's answer. That answer has brought its node the namespace's epoch, so the release epoch rises far enough.

| Subject | Decision |
|---|---|
| `find --sha256` | A ref's group has the lists that use it, and each list names its node. The subtree refs of that lead upward to links, and the leaf gives the member's path. A lender does not know its borrowers, so the search reads the whole group. A table of borrowers would cost every save for a rare request. |
| Splits and merges | The rows of a group have one key, as do those of a subtree, so they move together with their outbox rows and results. Lists, holds, subtrees and subtree refs count toward a shard's size. |
| Backpressure | A queued list counts as one row, so a shard can have about a million refs queued. To weigh it would need the weight in each acknowledgement. A delivery sends at most 1,024 refs for each index shard at a time, so that it ends within its timeout. |
| Removal of a node | Lists name no blobs, and the index lists a member's blobs before `Stage`. A removal ends only when no entry lists the node, so `Stage` needs no check of its confirmers. |

## Forced recovery

A recovery can lose or revive any record of a tree. To repair a graph while saves add to it would need a fence between any two steps, so trees are not saved or copied until `recover resume`.

| Design | Verdict |
|---|---|
| Verify the trees, and refuse to resume beside a damaged one | It was the first state. One lost ref kept the whole cluster from reclaiming. |
| Descend from the links, one level at a time, and clear the registration of all that is not reached | Planned. It needs the set of all reachable subtrees in one node's memory, and must close the leases of mounts. |
| **Restore local invariants in scans: each live ref is in the index, each list is registered, and each subtree with refs has a list** | Built. It keeps one page in memory, and may repair garbage, which is then collected as usual. |

Three details came from the code.

- A list stores the size of each file. The restored entry of a lost file needs it, and the node's bytes may be lost too, since they share the shard of its subtree.
- An unregistered list is registered again, not dropped and rebuilt. Its ref on the node's bytes restores their entry, and repair then finds the unlisted blobs.
- A drop needs no generation. The shards already refuse the tasks of a leader that a recovery has replaced.

We had planned to refuse the leases of readers too. With the local repair, their holds are refs like any other, and mounts continue.

The check before `Link` does not use the flag of a damaged subtree. Under a void mark it requires a registered or held list for each node, which also covers a node
whose bytes an ordinary file has brought back. The flag only lets the scrub and `fsck` tell damage from a list that is still queued.

## Policies

A tree's link is a `core.File` with the fingerprint and size of the root node, and a new field `Tree` with its group, its [mark](../docs/internals/trees.md#marks), its total size, and its counts of entries and files.

| Subject | Decision |
|---|---|
| `du` and usage sums | One item, whose logical size is the root's `TotalSize`. Lists and holds count nothing. |
| Quotas | `OpenLease` checks the declared size. A tar stream has none, so each request also checks what the lease would then hold: the larger of its files and its leaves. That counts as an unfinished upload, or many leases could each hold a whole quota. A group's key does not sort under the prefix, so the size is in an empty temporary link beside the parts of S3. `Link` is checked as any save. Sharing gives no discount. |
| The trash | The trashed link keeps its root ref. A restore is a copy with the evidence of that link, and so includes the check of durability. A caller must opt in with `Target.AcceptsTree`, because S3 and the registry would take the root node for the bytes of a part or a layer. |
| Retention and immutability | They see one link. A read of any member, and the renewal of a mount's lease, are reads of that link. Use as a base is not. |
| A tree that is deleted while it is read | The lease keeps it, as a pin keeps a blob. It ends when its token loses `read`. |
| Backup | One record has the link and its root. Under a lease, the backup walks the nodes, and stores them and the files as content. A node that the target has may have been an ordinary file, so only a node that this run has walked is skipped. `verify` walks them too. |
| Restore | A tree's save without a base, which asks for verification. The tree appears whole or not at all. |

## Version gate

All commands and queries of trees require version 5, and the API refuses a tree before that. While version 4 is active, no such row exists, and the new fields of `File`
and `Resolution` stay zero. `Relist` writes the table of degraded entries only if its own version is 5. That suffices, since no mark is older than it. No data needs a migration.
A backup that has a tree needs a new version of its record, which earlier programs refuse.
