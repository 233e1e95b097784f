# The order in which to build trees

The protocol of the [design](tree-reclamation.md) is in the node, behind version 5, and runs in the simulation. No API or command reaches it, so no cluster
can have a tree yet. Nothing under [What is left](#what-is-left) may be released without its invariants in the simulation.

## What exists

| Shard | Table | Row ID | Value |
|---|---|---|---|
| Index | Subtree entries | | Ref count, release epoch, the registered list's group and ID, mark (always zero) |
| | Subtree refs | Ref ID | Path, epoch, whether it is a root ref |
| | Unreferenced subtrees, partitioned by release epoch | | |
| | Drops, an outbox | List ID | Group |
| Namespace | Leases, and their expiry by period | Lease ID | Expiry |
| | Holds | Ref ID | Fingerprint, kind, mark |
| | Child lists | List ID | Node, hold, epoch, own refs with kind and use count, lenders with the borrowed positions, dropped |
| | Newest lists | 16 bytes of a node's fingerprint | List ID. It is only a hint. |
| | Tree acquisitions, an outbox | Ref ID | Fingerprint, kind, epoch, list ID, mark |
| | Tree releases, an outbox | Ref ID | Fingerprint, kind, epoch |

| Shard | Operation | Applies at most once by |
|---|---|---|
| Index | `AcquireSubtree`, with an optional list | The ref's ID and the epoch, as `Acquire` |
| | `ReleaseSubtree`, `ReclaimSubtree`, `RenewSubtree` | Nothing; they are idempotent. |
| | Queries: a subtree, and one of its refs | |
| Namespace | `OpenLease`; `Stage`, which without nodes only renews the lease | Their command IDs and epochs |
| | `CloseLease`, `DropList` | Nothing; they are idempotent. |
| | Queries: the holds of a lease, with the logged epoch; the refs of a list; whether a ref is acquired | |

| Package | Part |
|---|---|
| `core` | `File.Tree`. Usage and quotas count its total size. A tree differs from a file with the bytes of its root, also for immutability and the trash. |
| `service/namespace` | The links of trees use the new outboxes, `serveReport` scans both outboxes of acquisitions, and a read of a link returns its evidence. Leases expire. |
| `service/refsum` | The sums, the scanners and the resolver cover holds, lists and subtree refs, so the audits compare and release them as any other. |
| `background/maintenance` | The delivery in two steps, the releases, the drops and `ReclaimSubtree`. `recover resume` verifies that every tree is complete, and **refuses otherwise**. |
| `background/fsck` | Missing and orphaned refs of holds, lists and subtrees; a registered list that is lost; a list that is not registered; the outboxes |
| `coordinator/volume` | `EnsureMembers` is the ordinary save without its link, and waits for the `Commit`. `LinkTree`. Reads and copies of files refuse a tree. |
| `coordinator/trees` | `OpenLease`, `Stage`, `Publish` and `Close`, and `Save` for all four; `Copy`; `OpenTree` for reads. Every link follows a probe of all members. A delete is that of any link. |

A lease lasts 12 epochs, and its commands carry that duration. This is the design's 2 minutes by default, and lets leases expire within a simulated round.

## What the simulation has shown

Two in five of the seeds that destroy no quorum have two clients for trees of one to three levels. They save with and without a base, save one tree from three nodes at once,
copy, read, delete and abandon leases. Some seeds have a trash, and in some the other clients save a node's bytes as a file. Saves, copies and reads stall while the tree that they rely on is deleted.

| When | Invariant |
|---|---|
| Always | The history of each tree's path is linearizable. A read returns one whole version, and never finds a member lost. |
| Every 300 ms, and after each link | The link has its ref, and each content below it an entry. Each node has a queued list or a registered one. That is not dropped, names every child, and the index has all its refs. |
| At 5% of acknowledgements | Each file and node is readable from the disks without any one machine. |
| After a round | `fsck` is clean, every tree is readable, the usage equals the listing, and both the maintained and the scanned sums agree. |
| At the end | Once all links are deleted, no blob, lease, hold, list, subtree or subtree ref remains. |

Of the seeds 1 to 150, 58 have trees, and all of those pass. They linked 835 trees, read 228, reclaimed 6,844 subtrees, dropped 2,192 surplus lists, borrowed refs 1,015 times, expired
leases 101 times, and had 83 fenced commands. **That is a small sample**, and no run has had thousands of seeds.

Each mutation ran on at most 30 of those seeds, in the build with mutations. `mutations/tree.patch` has the 18 that a seed has caught.

| Mutations | Result |
|---|---|
| The watermark ignores the new outbox; a list is registered before its refs; `Stage` does not wait for the `Commit`; a borrowed ref is not counted; the resolver omits lists | Caught within 2 seeds |
| A copy or a `Stage` uses the current epoch; a root's release does not raise the release epoch | Caught within 6 seeds |
| A lookup of a subtree with refs answers with the logged epoch | Caught by the 13th seed |
| A surplus or a reclaimed list is not dropped; a drop keeps its loans; a release overtakes its acquisition; leases never expire; the sums or the scanner omit lists | Caught within 2 seeds |
| `Stage` takes a higher epoch than the lowest; a ref is borrowed while it is queued | Caught within 7 seeds before the last change of the stalls, but by none of the 30 since |
| Only the last release raises the release epoch; `ReclaimSubtree` ignores refs; the resolver omits holds | **Never caught**, and not in the patch. The first needs a root that is also a child, and the last an invariant for the refs of holds during the faults. |

### What it found

- The usage counted the size of a tree's root node, and not that of its files.
- We first let `recover resume` refuse any cluster with trees. But `recover declare-lost` suspends reclamation even if no shard has lost anything, and 3 of 58 seeds did that. It now verifies the trees.
- Seven more scans, each through all shards in turn, made `fsck` exceed the simulation's 5 s on 100 shards. They now run concurrently.
- Each finished checksum job kept its context for 15 s. With 173 shards and repeated runs of `fsck`, that exceeded the simulated runtime's limit on a map.
- Stalls at a random call caught no mutation of `Stage`'s epoch in 14 seeds. A stall in the upload of one file, with no base, did.

## What is left

| Subject | Work |
|---|---|
| [Forced recovery](tree-operations.md#forced-recovery) | All repair: **a damaged tree keeps reclamation suspended**. `RestoreSubtreeRef`, `ClearRegistration` and the damaged flag; the generation of a drop; the fence by suspension version, which only the coordinator checks today; reads without a lease, which are refused during a suspension. Trees in the seeds that destroy a quorum. |
| [Access](tree-access.md) | All of it. A caller can name any stored content. The lease lacks its token and path. |
| [Durability](tree-durability.md) | Marks, `MarkMargin`, degraded entries, the margin report and the skipped probes. `Stage` does not name its confirmers. |
| Audits | The comparison of use counts, and of a subtree's ref count, with their rows; that of a node with its list; the drop of an unregistered list; the trees above a lost content. An audit's record of a damaged group is cleared by its recheck, which reads only links. |
| Policies | The declared size of a lease, so a quota refuses only at the link; the restore from the trash, and any other relink, which would link the root's bytes as a file; records of reads; backups; `find`. |
| Limits | The count of a group's lists, and a new group after 262,144; backpressure by a list's refs; subtrees in the size of an index shard; the renewal of the lease during a long upload or probe; holds on files that precede their node. |
| Cost | Nothing is measured. A changed save probes its new members twice, `Save` waits for `CloseLease`, and each unregistered node costs a lookup. |
| Clients | The messages in `api/wire`, the HTTP handlers, tar streams, the Go client, what S3 shows; scanning, extraction, the cache and the mount; the commands and the manual. |
| Tests | The three uncaught mutations; the invariants below holds; a bound of 40 epochs on the removal, with the mutation that a child's release raises the release epoch; idempotent retries of a tree's save; the fault tests. |

The later parts need these mutations:

| Mutation | Caught by |
|---|---|
| A node is marked with two replicas; a degraded entry is not reported; exceptions are ignored; a mark survives a recovery | The check of the disks |
| A proof of a node is accepted; a base is not checked for `read` | A token without `link` never saves a file that it cannot prove or read. |
| `recover resume` skips step 3 or step 4 | The invariants after a forced recovery |
