# Trees in audits, recovery and policies

This is part of the [design of trees](tree-reclamation.md). The model covers none of it, and the [plan](tree-plan.md) says which parts exist.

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
| Lists against subtree entries | A scrub and `fsck` compare them. A list that is neither dropped, queued nor registered is dropped under rule 2: once the index has found it unregistered with a floor above the list's epoch. An entry whose list is missing is a finding, and is repaired as in a recovery. |
| Use counts | A scrub and `fsck` compute them again from the lists of each group. |
| `fsck` | It also reads each registered node, and compares its children with the list. It names the trees above a lost content. |
| `find --sha256` | A ref's group has the lists that use it, and each list names its node. The subtree refs of that lead upward to links. The leaf gives the member's path. |
| Splits and merges | The rows of a group have one key, as do those of a subtree, so they move together with their outbox rows and results. Lists, holds, subtree entries and subtree refs count toward a shard's size and its choice of a split key. |
| Backpressure | A queued list counts with its own refs toward the outbox's limit, and `Stage` waits as `Link` does. |
| Removal of a node | Lists name no blobs. A `Commit` that reports a retired node makes the save wait for the repair, before `Stage`. |

## Forced recovery

A recovery can lose or revive any of these records. The node's bytes are the authority, so lists can be made again.

While reclamation is suspended, no subtree is reclaimed and no drop is delivered. A drop carries its shard's generation, as the deletion of a blob does. **Trees can be read and deleted then, but
not saved or copied:** `OpenLease`, `Stage` and a tree's `Link` get 503, and reads take no lease. To repair a graph while saves add to it would need a fence between any two of the steps below.
Those commands rest on many index shards, so they carry the suspension version under which their evidence was gathered, and a leader that knows a later one fences them.

`recover resume` does this before it ends the suspension:

1. It raises all floors and closes all leases, so that no earlier evidence, acquisition or hold remains.
2. It restores the ref of every link, and creates a subtree entry without a list where there is none.
3. It goes down from those roots, one level at a time, and visits each subtree once. If the registered list exists and is not dropped, it restores each ref that the list uses. Otherwise it clears the registration,
   reads the node, and stages it again under a lease of its own. A missing file gets an entry without blobs, as for a link, and is reported as lost.
4. It clears the registration of every entry that step 3 did not reach, since the files below may be gone.
5. It drops the lists that are not registered, and releases the refs that nothing names.

The entry of an unreadable node has no list, and is set to *damaged* until one is registered. Its trees are reported. The recovery has voided all marks, so the
[check before `Link`](tree-durability.md#the-check-before-link) finds that entry, and has the client stage the node again.

## Policies

A tree's link is a `core.File` with the fingerprint and size of the root node, and a new field `Tree` with its group, its [mark](tree-durability.md#the-mark), its total size, and its counts of entries and files.

| Subject | Decision |
|---|---|
| `du` and usage sums | One item, whose logical size is the root's `TotalSize`. Lists and holds count nothing. |
| Quotas | `OpenLease` declares the total size, and is checked as the parts of an upload are. `Stage` refuses new content beyond that size plus the nodes and times, and `Link` is checked as any save. Sharing gives no discount. |
| The trash | The trashed link keeps its root ref. A restore is a copy with the evidence of that link, and so includes the check of durability. |
| Retention and immutability | They see one link. A read of any member, and the renewal of a mount's lease, are reads of that link. Use as a base is not. |
| A tree that is deleted while it is read | The lease keeps it, as a pin keeps a blob. It ends when its token loses `read`. |
| Backup | One record has the link and its root. Under a lease, the backup walks the nodes, and stores them and the files as content. A node that the target has may have been an ordinary file, so only a node that this run has walked is skipped. `verify` walks them too. |
| Restore | A tree's save without a base, which asks for verification. The tree appears whole or not at all. |

## Version gate

All commands and queries of trees require version 5, and the API refuses a tree before that. While version 4 is active, no such row exists, and the new fields of `File`
and `Resolution` stay zero. `Relist` writes the table of degraded entries only if its own version is 5. That suffices, since no mark is older than it. No data needs a migration.
A backup that has a tree needs a new version of its record, which earlier programs refuse.
