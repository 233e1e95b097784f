# Garbage below the compaction thresholds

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
| Compact without a threshold, at a limited rate | Kept. One compaction every 10 s, plus 5 minutes for each 32 MiB copied: at most 0.11 MB/s. |

Garbage now reaches zero once deletes stop. A node with few or small affected segments gets there within
P5's 10 minutes. One with many full segments needs 5 minutes for each, and meanwhile only the thresholds
bound its garbage.

`TestGarbageBelowThresholdsIsCompactedAtLimitedRate` checks both the removal and the rate.
The fault test then passed 16 of 16 runs, again four at a time on a busy machine.

## Fragments

The first version missed a case. When the garbage is in the active segment, each compaction writes a
tiny output that has no garbage, and so was never selected again: 100 deletes a minute apart left 100
segments (`TestOccasionalDeletesDoNotFragmentSegments`). A compaction now also takes earlier outputs
below 1/16 of a segment. Their bytes count toward the rate limit.
