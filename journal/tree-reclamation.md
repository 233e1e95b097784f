# Keeping and freeing the files of a tree

This protocol is checked by `model/trees.pml` and the simulation. Other entries cover
[durability](tree-durability.md), [access](tree-access.md), [audits, recovery and policies](tree-operations.md), and the [checks and what is left](tree-plan.md).

## Problem

One link names a tree's root, and trees share nodes. An unchanged save must take under 10 log entries, and a changed one work in proportion to the change.
A save may link to any subtree while its last parent is being deleted, and may take hours or never finish. A deleted tree must be freed within 10 minutes,
but one pass through the watermark takes 2 to 3, and a tree has up to 8 levels.

## Records

A node's bytes are ordinary content, with an entry and blobs. That entry says nothing about the children: any file can have those bytes.

| Record | Kept in | Meaning | Like |
|---|---|---|---|
| *Child list* | The namespace, by group and random list ID | The refs of one node: one on each distinct file, on each child node, and on its own bytes | A blob |
| *Subtree entry* | The index, by the node's fingerprint, apart from the entries | Its ref count, its release epoch, and the one *registered* child list | An entry |
| *Subtree ref* | The index, by fingerprint and ref ID | A use of the subtree. It is a *root ref* if a link or a hold has it, and a *child ref* if a list does. | A ref |
| *Lease* | The namespace, by group and random lease ID | A save or a read in progress. It expires unless it is renewed. | An upload |
| *Hold* | The namespace, with its lease | A root ref on a subtree, or a ref on a file, until the lease ends | A part |

A *group* is one hidden key, `\xfftree/` and a random name. All rows of a group are in one shard, so one command can change several. A link
to a tree names the group of its save, and the next save of that path uses it too, until it has 262,144 lists.

Refs thus start in the namespace and end in the index, as those of links do. Each floor keeps its one meaning, and the watermark is collected as before.

## Protocol

### Evidence

*Evidence with epoch e* for a file or a subtree means that it exists until the watermark has passed e. It may be used after any delay.

| Source | Epoch | Why it holds |
|---|---|---|
| A lookup of a file, or the answered `Commit` of its blobs | As for a single save | Safety rules 5 and 10 |
| A read of a link, a trashed link or a hold; or the command that wrote the hold | The logged epoch of that namespace shard | The release carries an epoch at least as high, and raises the release epoch to it. |
| A lookup of a subtree entry that has a list | Its release epoch, **even while it has refs**. `RenewSubtree` raises an old one. | `ReclaimSubtree` waits for that epoch. |
| Evidence for a subtree, for everything below it | The same | Nothing below is released until the subtree is removed. |

The last row is what makes reuse cheap. One read of the previous version's link covers all of its nodes and files, with no lookup.

### Save

1. If the root equals that of the *base*, the previous version, the save is a copy: it goes to step 5 with the evidence of the base's link.
2. `OpenLease` writes the lease in the base's group, or in a new one, with a hold on the base. Another job may then overwrite the base.
3. The client sends the new nodes, children first, with the files that the cluster lacks. The coordinator seals those and the nodes' bytes, and **waits for their
   `Commit`**. A reader could not find a queued acquisition below a root, so no list names blobs. A file that is sent before its node gets a hold.
4. The coordinator gathers evidence for every child, and verifies the node against the sizes and summaries that came with it. `Stage` writes the child list and a
   hold on the node, and queues one acquisition for both. It carries the **lowest epoch** of that evidence. It is refused below the floor, and if the lease has ended.
   One command takes up to 64 nodes, and a node may name one that precedes it there. For a subtree that exists already, it writes only a hold. It skips what the lease holds already.
5. After the [check of durability](tree-durability.md), `Link` writes the path, with the epoch of the evidence for the root. This is the linearization point.
6. `CloseLease` ends the lease, and queues the release of up to 4,096 holds. The task that expires leases repeats it until none is left. A save waits at most 1 s for it.

A fenced `Stage` or `Link` gathers its evidence again, and is sent under new IDs. The holds of earlier commands stay, so no earlier work is repeated.

### Delivery

The queued acquisition holds the watermark back until both of these steps are done:

1. The list's own refs are acquired: `Acquire` for a file, and `AcquireSubtree` for a node. That creates a subtree entry without a list if it arrives first.
2. **Only then** is the hold's ref acquired, by an `AcquireSubtree` that names the list. It registers the list if the entry has none. Otherwise the list is surplus, and the index queues its drop.

A release is sent only after its acquisition, and an acquisition applies at most once, by rules 1 and 3. The drop of a surplus list can overtake the
acknowledgement of step 2, so a repeated delivery that finds the list dropped or gone skips step 1.

### Removal

| Command | Condition and effect |
|---|---|
| `ReleaseSubtree` | Removes the ref. **Each release of a root ref raises the release epoch** to the logged epoch, whatever refs remain. That of a child ref never does. |
| `ReclaimSubtree` | Needs no refs and a release epoch below the floor, when it is applied. It removes the entry, and queues the drop of its list by list ID. |
| `DropList` | Queues the release of each ref that no other list uses. |

### Why no file is lost

Take a command with epoch e that is accepted, and one of its children. The watermark has not passed e, and cannot until the child has the new ref. It
remains to show that the evidence holds. Its source is the child or a subtree above it. That entry either still has the root ref that was read, or its queued
acquisition holds the watermark, or its release epoch is at least e. So it is not removed, and its registered list is not dropped. That list has all of its refs, so no child is
removed either, and so on downward. Until a list is registered, the queued acquisition of the same command protects the children, by its own evidence.

Links that race with the release of the last parent are therefore decided at the top, at any depth. Either the command is fenced, or the old parent
outlives the delivery of the new ref.

### Time to free a tree

No evidence rests on a child ref alone, so its release needs no new wait. A child's release epoch is old unless someone has recently asked for that very node, and
waits on different levels overlap.

| Step | Calculated time |
|---|---|
| An abandoned lease expires | 2 minutes |
| The watermark passes the root's release | 2 to 3 minutes. Subtrees wait only for the watermark's lag, not for a longer `--reclaim-delay`. |
| Reclaim, drop and release, on each of at most 8 levels | About 3 s each |
| The files wait as after any delete | 2 to 3 minutes |

That is at most 6.5 minutes after a delete, and 8.5 after a client's last request. The releases of a tree pass through one shard, so one of millions of files adds that time.

### Long and abandoned saves

A lease lasts 12 epochs, or 2 minutes, from its last `Stage`, which may be empty. Its leader closes it afterwards. Evidence is taken
just before each command, from the holds or the index, so the duration of a save affects no epoch, and delays no reclamation of other content. We first used
the shard's time, and [a wrong clock prolonged a lease](bugs/tree-lease-outlived-a-clock-jump.md). If its lease ends, the client starts again. The files that it had uploaded are still linkable for `--reclaim-delay`.

Whatever an abandoned save leaves is a pending blob, an entry without refs, or a hold. A mount or a long read takes a lease with one hold on the root.

### Borrowed refs

An index replica spends about 19 µs on an acquisition and 52 µs on its release ([measured](write-back-table.md#point-reads)), so a ref costs a third of a duplicate's save. Scattered
edits of 3% of the files replace the leaves of [over half of them](tree-format.md#boundaries). To acquire all their refs again would not be in proportion to the change.

A list therefore has a use count for each of its own refs, and may use those of up to 8 *lenders* in its group. `Stage` names the replaced nodes of the base. A table
gives their newest lists in the group, and the candidates are those and their own lenders. A child is borrowed if a candidate has its ref with a positive count,
and has no queued acquisition. All other children get new refs. A dropped list keeps its row until each count is zero.

The index never learns of this, and the command decides it from its own shard's rows. A borrowed ref keeps only its own child, so a deleted file is freed as before.

## Designs compared

| Design | Child list | Verdict |
|---|---|---|
| A | A link with many refs in the namespace, keyed by the fingerprint | The new nodes of a save scatter, and each of their shards calls most index shards. Refs on a node would end in a namespace shard, whose floor runs ahead of the watermark, or at the entry, which ordinary files share. |
| B | In the index, beside the entry | It scatters like A. The watermark would have to cover the index shards too, each with a second floor. |
| C | In the save's group, with a subtree entry | One shard sends all refs of a save. |
| **D** | C with borrowed refs | Chosen. |
| E | None; the path's shard counts the files of all its versions | The index sees only changed files, but a save reads and writes a row for each changed node's children, which costs about what their refs do. Other paths share no subtree. |

These counts are **calculated** for 50,000 distinct files, with the measured `node_modules` scaled down: 1,720 nodes, of which a change of 1,500 files replaces 143 if it is clustered and 984 if it is
scattered. Half of the shards are the index. Each phase reaches a shard in one call and one log entry, which is the best case for all designs. A log entry adds about
8 Raft messages. Lookups, probes and the upload of the new files are left out, and so are releases, apart from those of the holds and of the links that `put -r` overwrites.
Metadata is over all replicas: 650 bytes for a path, 325 for a ref, 170 for its item in a list, and 3,550 for a node.

| Save | Design | 500 shards: log entries | Calls | 7,000 shards: log entries | Calls | Refs acquired | Metadata, MB |
|---|---|---|---|---|---|---|---|
| Unchanged | `put -r` | 450 | 600 | 3,700 | 7,100 | 50,000 | 32.5 |
| | A, C, D | 5 | 6 | 5 | 6 | 1 | 0.0007 |
| Clustered 3% | `put -r` | 450 | 600 | 3,700 | 7,100 | 50,000 | 32.5 |
| | A | 580 | 4,400 | 2,970 | 4,800 | 4,570 | 2.8 |
| | C | 590 | 580 | 2,980 | 2,980 | 4,570 | 2.8 |
| | D | 590 | 580 | 1,830 | 1,830 | 1,790 | 1.4 |
| Scattered 3% | A | 990 | 24,000 | 6,070 | 31,000 | 29,900 | 18.3 |
| | C | 1,020 | 1,000 | 6,110 | 6,100 | 29,900 | 18.3 |
| | D | 1,020 | 1,000 | 4,810 | 4,800 | 3,470 | 5.3 |
| First | `put -r` | 450 | 350 | 3,700 | 3,600 | 50,000 | 32.5 |
| | A | 1,000 | 36,000 | 7,580 | 56,000 | 53,400 | 32.5 |
| | C, D | 1,060 | 1,030 | 7,630 | 7,600 | 53,400 | 32.5 |

The five entries of an unchanged save are the link, the acquisition, the release of the old ref, and two acknowledgements. `RenewSubtree` adds one if the epoch of the read is old.
A changed tree has no fewer log entries than `put -r`, because each phase reaches most shards either way. Other traffic shares the gathered ones. It gains in what they hold.

| Goal | Expectation |
|---|---|
| Unchanged: under 10 entries, 10 kB and 2 kB of metadata | Met, without modification times. New times add 8 bytes for each entry. |
| A tenth of the CPU of `put -r` for 3% | At 0.28 ms for a duplicate, 0.7 ms for a new file or node and 0.1 ms for a ref, `put -r` takes 14.6 s. The 1,500 new files alone are 7%. D takes about 8% if clustered and **14% if scattered**; C would take 10% and 32%. |
| First save no slower than `put -r` | It has 3.4% more contents and no links, but its `Commit` and `Stage` are in sequence. It must be measured. |
| Copy and delete in constant time | Met wherever the probes are skipped. |

The cost of groups is that all saves of one path's versions go through one shard, at about 2,000 rows for each scattered change.

## Model

`model/check-trees` searches five scenarios exhaustively. It asserts that the files of every linked or held tree exist, and that nothing remains once all links are deleted and no step is left.

| Scenario | Start | Saves | Levels | Epochs | Repeated commands | States |
|---|---|---|---|---|---|---|
| `overwrite` | A linked tree, whose leaf has two files | 1 | 2 | 2 | Yes | 2.5 million |
| `three-epochs` | A linked tree | 1 | 2 | 3 | Yes | 3.4 million |
| `three-levels` | A linked tree | 1 | 3 | 2 | No | 10.2 million |
| `two-stagers` | Empty | 2, with only holds | 2 | 2 | Yes | 2.8 million |
| `two-saves` | Empty | 2, of which one links | 2 | 2 | No | 14.3 million |

Two saves that both link are not searched exhaustively: before borrowing was added, that was stopped after 63 million states without a counterexample. The whole check takes 5 minutes of one core.
The head of the model lists its abstractions. Each of 27 mutations removes one rule, and must produce the stated kind of counterexample.

### Designs that the model refuted

Only the first was a surprise. The others are simpler rules that we wrote as mutations.

| Design | Counterexample |
|---|---|
| **A list is registered as soon as its hold is delivered.** This was our design until the model ran. | Saves 1 and 2 stage the same node. Save 2 takes its evidence for a child from the subtree that save 1 has staged. Its list is registered first, while the child's acquisition is still queued. The list of save 1 is dropped as surplus, and the child loses its only ref. |
| Only the last release raises the release epoch, as for files | A link is read and then deleted while a child ref remains. That ref goes last, and the read's epoch is forgotten. |
| A subtree with refs answers with the logged epoch, as an entry does | Its last ref is a child ref, whose release raises nothing. To let it raise the epoch is safe, but costs 2 to 3 minutes for each level. |
| A read of a child list is evidence | The list may be waiting for its drop. |
| The entry of a node's bytes shows that the subtree exists | The bytes outlive the list, and any file can have them. |
| A drop names the fingerprint | It hits the list of a later save. |
| `AcquireSubtree` needs an existing entry | A parent's ref arrives before the child's registration, and is lost. |

We had also expected that a lookup must refuse an entry without a list. The model finds no loss without that rule, since a queued registration follows. It stays for forced recovery.
