# The Raft log, and the bytes that a save writes

## Problem

A save with 10 kB of content counted 80 to 200 kB in `write_bytes`, and a node's log was in an fsync 85% of
the time. We expected to need a dedicated Raft log whose flush small blobs share.

All runs use four nodes on one 32-core VM with one virtual disk, a fresh cluster for each variant, and three
alternating rounds. The host grew quieter from round to round. A further set of runs was discarded, because
the VM waited for its host as long as it ran.

## Where the bytes went

kB for each save of `small-duplicate`, over all nodes, as the median of three runs. They include the
workload's setup, so content is 11.6 kB instead of 10.

| | 64 clients | 512 clients |
|---|---|---|
| Segments: two copies of new content | 11.7 | 11.6 |
| Segments: zeros | 10.9 | 6.1 |
| Segments: partial pages written again | 1.2 | 0.5 |
| Write-ahead log (WAL): Raft entries and hard states | 1.8 | 1.7 |
| WAL: applied batches and the blob catalog | 3.4 | 3.2 |
| WAL: zeros, needed until Pebble recycles logs of full size | 5.2 | 4.7 |
| WAL: partial pages written again | 1.9 | 0.8 |
| Memtable flushes | 1.8 | 1.6 |
| Compactions | 1.2 | 1.1 |
| **Sum** | 39 | 31 |
| **The device's counter** | 40 | 30 |
| `write_bytes` | 163 | 74 |

Most of `write_bytes` was never written. Our reading is that a write of 512 KiB of zeros creates large folios,
and that the kernel counts a whole folio whenever an append dirties it again. With zeros written a page at a
time, the two counters agree. The Raft log, our suspect, is a twentieth of the bytes; our own zeros are over a third.

## A dedicated log

Commit 8871cd3 has these variants and their script, and 1d54b17 removes them. The last two are upper bounds: they
sync every entry, but have no recovery and no garbage collection. Saves/s of `small-duplicate`, and one
client's p50.

| Variant | 64 clients | 512 clients | p50, ms |
|---|---|---|---|
| Unchanged | 5,890; 8,886; 9,983 | 13,197; 17,702; 20,048 | 2.69; 2.52; 2.64 |
| One buffered WAL write for each sync, zeros by the page | 5,595; 9,870; 10,761 | 14,178; 18,503; 20,840 | 2.76; 2.53; 2.26 |
| Direct WAL, 512-byte sectors | 7,430; 11,568; 12,304 | 16,803; 22,430; 23,154 | 2.84; 2.04; 2.02 |
| Direct WAL, 4 KiB blocks; segment zeros by the page | 9,593; 9,484; 11,939 | 18,419; 21,367; 21,537 | 2.48; 2.15; 2.19 |
| Direct WAL, no zeros in segments | 8,070; 10,397; 11,596 | 17,107; 20,177; 21,581 | 2.60; 2.25; 2.23 |
| Direct WAL and segments | timed out; 12,019; 11,545 | timed out; 24,085; 23,316 | timed out; 2.30; 1.96 |
| That, and a dedicated Raft log | 11,387; 12,526; 12,537 | 20,356; 21,490; 21,349 | 2.20; 2.07; 2.18 |
| A dedicated log that also holds small blobs | 12,111; 11,854; 12,116 | 21,861; 18,757; 20,832 | 2.05; 2.34; 1.85 |

The first round is too uneven to rank. In the other two, the dedicated log gained 4 and 9% over direct writes
with 64 clients, and lost 11 and 8% with 512. The disk bounds a commit: of 745 µs with 64 clients, 687 are the
write and the fdatasync, and 58 are Pebble's insert and goroutine hand-offs. One file instead of two still took
671 µs. That does not pay for a second recovery path, a garbage collector and a migration, so Raft logs stay in
Pebble. Synchronous writes (`O_DSYNC`) were not tried; they could help on a disk with forced unit access.

## What was kept

| Change | 64 clients | 512 clients | p50, ms | Device, kB at 512 |
|---|---|---|---|---|
| None | 8,053; 10,761; 10,308 | 16,448; 20,858; 21,827 | 2.60; 2.53; 2.37 | 31; 33; 33 |
| **Direct WAL, 4 KiB blocks** | 9,729; 10,585; 9,863 | 20,253; 21,651; 21,601 | 2.76; 2.26; 2.26 | 31; 32; 33 |
| That; segment zeros only below a mean batch of 64 KiB | 10,479; 10,958; 10,620 | 21,100; 22,656; 22,393 | 2.50; 2.18; 2.16 | 27; 28; 28 |
| The same, with **zeros by the page** | 10,592; 10,743; 10,888 | 21,237; 22,304; 21,689 | 2.51; 2.34; 2.05 | 28; 27; 28 |
| Direct WAL; **zeros only below a mean of 32 KiB** | 10,356; 10,783; 11,428 | 21,885; 23,659; 22,478 | 2.28; 2.34; 2.12 | 25; 25; 26 |

The changes in bold are kept; all three were not timed together. The direct WAL's gain in speed did not repeat
here, where it is within the noise. It does halve `write_bytes`. It uses 4 KiB blocks, because many disks emulate
smaller sectors by reading first. Zeros by the page change no rate, and bring `write_bytes` with 64 clients from 68 kB
to 38, beside the device's 40. Segments stay in the page cache, which serves the first read of a new file.

With the last row, 64 clients write 31 to 34 kB for each save, so the goal of 25 is met only with 512.

## A fresh cluster's slowest saves

In 5 of 15 fresh clusters, the first 6,000 new saves had a p99 of 178 to 371 ms; in the others, 16 to 33 ms. In those
five, no Raft commit, WAL sync or segment commit took over 60 ms. These timers include the creation of logs and
segments, and any wait for a memtable flush, so all three are ruled out. The cause is still unknown.

## A gap in the simulation

Pebble's `errorfs` does not wrap a recycled log, so its syncs took no simulated time, never failed and never
started a fault. A new test found that by counting too few syncs.
