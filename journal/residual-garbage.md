# Garbage below the compaction thresholds

[Erasure in place](erasure-in-place.md) has replaced this design.

## Problem

`TestDeadHostIsReplacedAndTrimmedOnReturn` failed once in CI: `fsck` was clean and counted the initial
physical bytes, but a search of the disks found one 5,000-byte file on three nodes for 5 minutes.

With four copies of the test under `nice` on a busy 2-core VM, 4 of 8 runs failed. Parsing the segments
of the waiting clusters showed two sources of a third record:

- Three records with the same epoch, for the same file as in CI: a hedged seal, whose slow host finished
  too. Stalling one node's fsyncs during a save reproduced the failure directly.
- Two records from the time of the repair beside one from the save. By the code, the surviving host
  missed its 500 ms probe, so the repair replaced its copy too.

The surplus blob was deleted from the catalog in both cases. But compaction had only thresholds, and one
record reaches none, so its bytes stayed for good. `fsck` compares whole files with the catalog and
cannot see that. The same held for a deleted small file. The space was bounded, but P5 promises that
no surplus copy remains.

## Options

The rates are calculated, not measured. 50 deletes/s on 400 hosts, 30% of them of a last ref, remove
0.075 blobs/s on each host, at worst each from another 32 MiB segment.

| Option | Verdict |
|---|---|
| Let the test ask the catalog | Rejected. It would repeat `fsck`, and the bytes would still stay. |
| Compact every segment that has garbage | Rejected. It copies up to 2.5 MB/s on each host, and 100 MB/s at the design peak, to free almost nothing. |
| Punch a hole or write zeros over the record | Not built. It needs a durable list of pending erasures, must wait for the readers that pin the record, and rewrites pages that live records share. `vfs.FS` cannot punch holes, and zeros free no space. |
| Compact without a threshold, at a limited rate | Kept, [later at a higher rate](#the-first-rate-missed-p5). One compaction every 10 s, plus 5 minutes for each 32 MiB copied: at most 0.11 MB/s. |

Garbage then reached zero once deletes stopped, but each full segment needed 5 minutes.

`TestGarbageBelowThresholdsIsCompactedAtLimitedRate` checks both the removal and the rate.
The fault test then passed 16 of 16 runs, again four at a time on a busy machine.

## Fragments

The first version missed a case. When the garbage is in the active segment, each compaction writes a
tiny output that has no garbage, and so was never selected again: 100 deletes a minute apart left 100
segments (`TestOccasionalDeletesDoNotFragmentSegments`). A compaction now also takes earlier outputs
below 1/16 of a segment. Their bytes count toward the rate limit.

## The first rate missed P5

The limit allowed two full segments in 10 minutes, while the steady load touches up to 45. The
[promise check](promise-check.md#findings) found the result. Rejecting 2.5 MB/s was a wrong guess: it
is a third of the scrubber's rate, and rewrites under 2% of a 12 TB disk per day. Selection by garbage
ratio had a second flaw: under continued deletes, a segment with one tiny deleted blob never came first.

| Option | Verdict |
|---|---|
| Punch holes or write zeros | Not built, for the reasons above. It is the only option whose cost follows the deleted bytes, and so the only one that could keep P5 at the design peak. But segments would no longer be immutable. |
| Smaller segments | Not built. The bound rises in proportion, but so do the file count and the directory syncs on the save path. |
| A deadline for each segment, without a rate limit | Rejected. It copies 100 MB/s at the design peak, when saves need the disk most. |
| **A pass every 30 s over the segments that have garbage at its start, at 16 MiB/s** | Kept. It needs no state per segment. Passes lengthen under load, so more deletes share a copy. |

Reclamation takes up to 150 s and the wait for a pass 30 s, which leaves 420 s. A full segment took 1.9,
2.0 and 2.3 s with blobs of 512, 16 and 1 KiB (`BenchmarkResidualCompaction`). The documented bound of
150 segments allows 2.8 s for each, and is 3.3 times the steady load. It is tested in simulated time with
64 KiB segments, not with 150 full-size ones.

### Effect on saves

A one-off test put 200 blobs/s of 16 KiB into one store for 8 s, in an open loop, while a full segment was
compacted every 2 s. The modes alternated on a busy 2-core VM, so the differences are near the noise.

| Compaction | p50 in ms, 3 runs | p99 in ms | CPU in s |
|---|---|---|---|
| None | 1.5, 2.8, 2.0 | 6.0, 5.3, 9.3 | 1.1, 1.1, 1.2 |
| At full speed, then a pause | 1.4, 2.7, 1.6 | 6.7, 12.4, 21.9 | 1.7, 2.0, 2.1 |
| **Paced within the segment** | 1.0, 1.8, 1.5 | 2.7, 11.7, 10.1 | 1.8, 2.0, 2.0 |

Pacing had the lower p99 of the two in each round. At its limit, compaction costs a tenth of a core.

### The reported scenario

Three node processes with default flags stored 400 files of 500 kB, with 20 of 1 kB between them. The
small ones were deleted, and the segments were searched for their 40 copies. Each version ran once.

| Rate limit | Result |
|---|---|
| 0.11 MB/s | 17 copies remained after 620 s. |
| 16 MiB/s | None remained after 145 s. The 400 files were intact, and `fsck --verify` passed. |
