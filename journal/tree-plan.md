# The order in which to build trees

This lists what the [design](tree-reclamation.md) needs. Only `internal/core/tree` and the model exist. Nothing below may be released without its invariants in the simulation.

## Tables and commands

| Shard | Table | Row ID | Value |
|---|---|---|---|
| Index | Subtree entries | | Ref count, release epoch, the registered list's group and ID, mark, damaged |
| | Subtree refs | Ref ID | Path, epoch, whether it is a root ref |
| | Unreferenced subtrees, partitioned by release epoch | | |
| | Drops, an outbox | List ID | Group |
| | Degraded entries | | |
| Namespace | Leases, and their expiry by period | Lease ID | Token ID, path, base, declared and staged size, expiry |
| | Holds | Ref ID | Fingerprint, kind, mark |
| | Child lists | List ID | Node, epoch, own refs with kind and use count, lenders with the borrowed positions, dropped |
| | Newest lists | 16 bytes of a node's fingerprint | List ID. It is only a hint. |
| | Groups | | Number of lists |
| | Tree acquisitions, an outbox | Ref ID | Fingerprint, kind, epoch, list ID, mark |
| | Tree releases, an outbox | Ref ID | Fingerprint, kind, epoch |

| Shard | Operation | Applies at most once by |
|---|---|---|
| Index | `AcquireSubtree`, with an optional list and mark | The ref's ID and the epoch, as `Acquire` |
| | `ReleaseSubtree`, `ReclaimSubtree`, `RenewSubtree`, `MarkMargin` | Nothing; they are idempotent. |
| | `RestoreSubtreeRef`, `ClearRegistration`, for a recovery | The same |
| | Queries: the lookup of a subtree, the exceptions, the margin report; the resolver of lists | |
| Namespace | `OpenLease`; `Stage`, which without nodes only renews the lease | Their command IDs and epochs |
| | `CloseLease`, `DropList` | Nothing; they are idempotent. |
| | Queries: a lease with given holds, and a list. Both return the logged epoch. | |

`File` gains the field `Tree`, and `Resolution` the logged epoch. Holds, lists and the links of trees use the two new outboxes. **`serveReport` must take the lowest epoch of both outboxes of acquisitions.**

## Work

Step 1 of A and B defines the interfaces that the others call. After that, the three columns are independent until step 4.

| Step | A: metadata | B: coordinator | C: clients |
|---|---|---|---|
| 1 | The state machines in `service/index` and `service/namespace`, with scripts | The interface of a new package `coordinator/trees`: open, stage, publish, close, read; its messages in `api/wire` | Scanning a directory into a `tree.Builder`, with the cache of hashes; extraction from a `tree.Reader` |
| 2 | Delivery in two steps, drops, the expiry of leases, and `ReclaimSubtree`, in `background/maintenance` | The save as a state machine, with access, verification and evidence. It always probes. Copy, delete and the reads. | The content cache; the mount, against a `tree.Loader` in memory |
| 3 | Sums, resolver, scanner, `fsck` and `recover resume` | The simulation's workload, and the invariants and mutations below | The HTTP handlers, tar streams and the Go client; what S3 shows |
| 4 | Degraded entries, exceptions, their repair and the report | Marks and the skipped probes; quotas | `put --tree`, `get -r`, `ls`, `find`, `mount`; backup and restore |
| 5 | Fault tests with retention and restores | The goals, beside tar.zst and `put -r` | The manual |

## Simulation

Clients save small trees over a few shared files, with enough empty directories for three levels. They use bases, save one tree from several nodes at once, copy, overwrite, delete, restore from the trash, abandon
leases, and save a node's bytes as a file. New stalls hold a `Stage` or a `Link` until its base is deleted and the watermark has passed, and hold a list's acquisitions behind another list of the same node.

| When | Invariant |
|---|---|
| Always | A read of a tree returns one whole version, and never finds a member lost. A token without `link` never saves a file that it cannot prove or read. |
| Every 300 ms | Below a random link or hold, each node has a registered list or a queued one, and each file has an entry. A registered list is not dropped, and the index has every ref that it uses. |
| At 5% of acknowledgements | Each file and node of the tree is readable from the disks without any one machine. |
| After a round | Use counts and ref counts equal their rows, each list is registered or dropped, the sums agree, and the usage equals the listing. |
| At the end | Once all links are deleted, no blob and no row of these tables remains, within 40 epochs of the last delete or expiry. |

| Mutation | Caught by |
|---|---|
| Those of `model/check-trees` that lose a file | The first two invariants |
| Those that leak | The last two |
| A child's release raises the release epoch | The last, with three levels and the default lag |
| `Stage` does not wait for the `Commit` | A read |
| A node is marked with two replicas; a degraded entry is not reported; exceptions are ignored; a mark survives a recovery | The check of the disks |
| A proof of a node is accepted; a base is not checked for `read` | The first invariant |
| `recover resume` skips step 3 or step 4 | The invariants after a forced recovery |
| Holds or lists are missing from the resolver or the sums | The second invariant; the sums |
