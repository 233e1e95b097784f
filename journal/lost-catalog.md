# Blobs whose catalog rows are lost

## Problem

After `metadata/` was removed or its log truncated, large blobs without a row stayed for ever. The code
showed worse cases of the same kind:

- A start removed every segment that the catalog did not list. After a rollback, that included the output
  of a later compaction, whose sources were gone too.
- A start removed the file of every unfinished seal. A log cut between the seal's two rows made an
  acknowledged blob look unfinished.
- With [holes](erasure-in-place.md), an old row could point at zeros in a file of the right length, and a
  presence check would confirm it.

## Options

| Question | Option | Verdict |
|---|---|---|
| Detect an old catalog | Read the header in every presence check | Rejected. It adds a disk read to a duplicate save. |
| | Read all segments after every start | Rejected. Presence checks would have to verify hashes until that ends. |
| | **A generation on both sides, raised before anything is destroyed** | Kept. It costs a rename and two syncs for each batch of erasures, and nothing for a save. |
| Find large blobs | Raise the generation for each seal | Rejected. It adds syncs to a save. |
| | **Look up all file names in the background after every start** | Kept. It also replaces the rows for unfinished seals and deletes, and so saves a seal one sync. |
| Epoch of an adopted blob | The one in its header | Rejected. A large blob has none, and a header found after a hole may be a client's bytes. |
| | The node's current epoch | Rejected. It was rolled back with the catalog. |
| | **None; wait for the [fence against late commits](late-commits.md)** | Kept. An unfinished seal now stays for 3 minutes after a crash. |
| Lost node ID | Store the ID in `blobs/` too | Rejected. Two such nodes would report empty logs as the voters they were, where new IDs make the shard wait. |
| | List the same blob ID under the new node | Rejected. Deletions are queued by fingerprint and blob ID, so two would share one row. |
| | **Copy the blob under a new ID until two hosts confirm the content** | Kept. It is an ordinary repair with one more source. |

## A wrong guess

The first version treated a missing segment as a new mismatch at each start, and skipped the log each time.
A blob saved during an interrupted rescan was then unavailable until the next rescan reached it.
`TestStoreServesRequestsBeforeAdoptionEnds` found that.

## An adopted blob that no audit could remove

Soak seed 6051 left one orphan. A rescan had adopted the blob, and its confirmation kept the unknown epoch, which is
the highest value. The node later lost its address, so the blob's deletion was left to the audit at its next start,
which waited for ever for the watermark to pass that epoch. Confirmation now sets it to zero
(`TestAdoptedBlobIsRemovedByALaterAudit`). 15,000 simulation seeds had not shown this.
