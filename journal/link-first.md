# Saving with one log write

## Problem

A save waited for two Raft groups in turn: `AddRef` or `Commit` at the index, then `Link`. Each ref was
later looked up at the namespace and confirmed in a third log write. [Tuning](small-save-latency.md) had
found little. The new order links first, and the index learns of the ref through an outbox.
[save-cost.md](save-cost.md) has what it gained. This entry has the decisions inside it.

## Who raises the watermark, and when

| Option | Verdict |
|---|---|
| Every namespace leader raises its floor in each epoch | Wakes every idle shard every 10 s. Each lookup older than an epoch would need a `Renew`, so a quiet cluster would be back at two log writes. |
| The control leader collects | Adds a dependency: reclamation would stop without control. |
| **The leader of the first namespace shard collects, on request** | Chosen. Any unavailable namespace shard stops the watermark anyway. |

Routine requests lag by the reclaim delay, at most 12 epochs, and are rounded to half of that. By default
the floors then rise once a minute, and a lookup stays usable for a minute. The price is that an orphaned
blob waited 2 to 3 minutes instead of 30 s, until it [got its own request](bugs/orphaned-blobs-outlast-the-documented-time.md).

## A read that finds no entry

The design had the reader try the locations in the queued acquisition. That serves reads, but a copy, a link by
hash, a registry mount and the MD5 of a `HEAD` all ask the index, and each would need the same special case.
The reader now sends the `Commit` itself, which is idempotent. We first missed that a listing also shows a
link; a review found that S3 part lists and registry leases come from listings.

## Losing uploads

Every sealed blob is now listed, so a burst of one new small file without a declared hash could list
thousands of replicas in one entry. A cap would need a second way to prove durability. A small staged body
therefore takes a claim, with the lookup that it makes anyway, and waits for at most a second.

The old save replaced unconfirmed replicas by its own. Now repair trims them, which exposed an older fault:
with probes slower than 500 ms, repair replaced a healthy replica, missed the new one's probe too, and never
converged. A background repair now gives a live node the full 2 s.

## Migration

Format 1 let an index floor exceed the namespace's floors, so an accepted link could have its acquisition refused.

| Option | Verdict |
|---|---|
| Raise all namespace floors before the first save | Saves would wait for every shard of the cluster. |
| Require each save to have heard from its index shard | Wrong: a merge can later give that key a higher floor. |
| **Reset the index floor in the shard's first entry of format 2** | Chosen. The commands that it fenced died with their processes. It needs no coordination, and the model finds a loss without it. |

An entry without an epoch is from format 1, and keeps its old effect, because another replica may have applied it
before the upgrade.

## Removed nodes

The index used to refuse a `Commit` that named a retired node, and the save started again. Now the link may
exist already. The index leaves that blob out instead, and the save waits for a repair before it answers. A
removal first stops the node's seals and waits for the watermark, so this happens only for a node that did not answer.

Visiting all shards in parallel is right for floors, because a merge takes the higher one. We wrongly did the
same for the retired nodes, of which a merge keeps the left shard's.

## Not built

| Idea | Why not yet |
|---|---|
| The probe beside `Link` | It needs a rejection that is not recorded under the command's ID, and makes "refused" unknown. An unsafe prototype gained 0.7 of 3.1 ms for one client, and 4% at 512. |
| The lookup beside the seal | With 70% duplicates it would write most bodies for nothing. |
| Tiny files in the `Link` entry | Not tried. |
