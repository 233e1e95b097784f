# Erasing small blobs in place

## Problem

[Compaction](residual-garbage.md) erased a deleted small blob by copying its whole segment. That kept
P5 only up to 150 deletes per host in 10 minutes, and wrote up to 1.4 TB a day. The design peak is
5,000 deletes/s of two replicas on 400 hosts: 15,000 per host in 10 minutes.

## Options

| Option | Verdict |
|---|---|
| Compact faster | Rejected. 25 full segments a second are 840 MB/s. |
| Derive the garbage from the gaps between live records | Not built. It needs no new rows, but reads all rows of a segment for each delete: 30,000 with blobs of 1 KiB. |
| Keep each header as a tombstone, so that a segment stays a chain of records | Not built. The header's block is never freed. Replay does not need the chain, because it starts after the last hole, and a rescan must search for headers after damage anyway. |
| Encrypt each record, and delete its key | Rejected. It frees no space, and a lost catalog would lose the blobs. |
| **Queue each deleted record in the catalog, and punch a hole over it** | Kept |

Holes alone miss the space goal: a record of 1 KiB covers no whole block. Compaction therefore stays,
but only for space. Headers add 7% to blobs of 1 KiB, so a limit of 10% leaves 2.5% for slack. The old
threshold of 6% per segment would have allowed 14%.

## Measurements

`BenchmarkErasure` fills 64 MiB, which is two segments, and deletes random blobs in rounds. For the old
code, each round compacted all garbage without the rate limit. The versions alternated on a busy 2-core
VM with ext4.

| Blob size, deletes | Bytes written per deleted byte, before | After | Deletes/s, before | After |
|---|---|---|---|---|
| 1 KiB, 3 rounds of 4 | 26,814; 23,355; 21,655 | 113; 112; 112 | 0.9; 1.4; 0.8 | 239; 370; 326 |
| 16 KiB, 3 rounds of 4 | 714; 707; 1,061 | 7.2; 3.8; 2.1 | 19; 15; 7 | 207; 871; 253 |
| 1 KiB, 90% in 30 rounds (one run) | not finished in 100 s | 25 | | 735 |
| 16 KiB, 90% in 30 rounds (one run) | not run | 7.0 | | 234 |

With two segments, four deletes share their copies, which favors the old code. The bytes are those of
`getrusage`, which [overstates overwrites](small-blobs.md#making-the-fsync-an-overwrite); the device's own
counter was shared with other jobs. After 90% were deleted, the disk blocks were 1.071 and 1.005 times the live bytes.

The last two rows are a store with only small blobs, where each round exceeds the slack limit or comes near
it. Large blobs count toward the content, so a node with mostly large ones copies a segment only once half of
it is deleted.

## Races

- `OpenReader` reads a row and registers its Reader later. An erasure in between would have shown the reader
  zeros. The key is now pinned before the lookup.
- `OpenReadWrite` creates a missing file, and zeros past its end extend it. Either would have made the other
  records of a lost segment look present.
