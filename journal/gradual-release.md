# Freeing a deleted replica in steps

## Problem

In a 60 s storm on one layer of 256 MiB, the p99 of other small saves rose from 16 to 28 ms. A separate process saw its
[fsyncs take 80 to 160 ms](scale-measurements.md) just when the two replicas were deleted after their encoding.

The VM's ext4 is mounted with `discard` and has no journal, so `unlink` sends the discards itself, each as long as an extent of the
file. Other requests wait for them. Unlinking two files of 256 MiB gave 11 discards that took 78 ms, and two fsyncs of 34 ms.
The stall thus follows the bytes that one call frees.

## Options

These figures are single runs on a 2-core VM: two files of 256 MiB, beside a process that syncs 4 KiB every 3 ms.

| Option | Slowest fsync, ms | Until freed, ms | Verdict |
|---|---|---|---|
| `unlink` | 34.5 | 80 | The regression |
| Truncate by 16 MiB, and pause three times as long as that took | 4.4 | 355 | |
| The same with 4 MiB | 1.7 | 467 | Chosen |
| Advise `fstrim` instead of `discard` | | | Rejected: many images mount with `discard`. |
| Reuse the files for later uploads | | | Not built: deleted bytes would stay readable, and count against the space goals. |

## Readers

An unlinked file stays readable through its descriptors, and a truncated one does not. The table of open readers is not enough to
know that there is none. A second seal links the same file under another key, the mover and the scrubber open files without the table,
and an operator's `cp` is in none. The kernel grants a write lease only on a file that nobody else has open, so each step asks for one.
The table still covers an `open` that has resolved the name and not returned.

The file is unlinked first and kept open, so a crash leaves no name to clean up. After 30 s, with over 256 such files, or on a file
system without leases, it is closed and freed at once, as before.

Segments of 32 MiB are still removed in one call, which by the same rate stalls for about 4 ms.

## The storm

The table above is the only direct evidence of a gain. With this change, the neighbors of the 60 s storm still had a
[p99 of 32 ms](../docs/performance.md#storms) (15 to 36), against 33 (15 to 75) on other VMs before it. The stall was thus at most one cause.
