# I/O on hard disks

A seek costs as much as the transfer of 1 MiB, so concurrent reads of single blocks get half of a hard disk. The goal
was 70% for 8 readers.

## Transfer size

A model disk, with a 6.7 ms seek for each request and 150 MB/s, and 8 sequential readers:

| Window in MiB | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Share of the bandwidth | 51% | 67% | 80% | 89% | 94% |

Background work must keep a share, or a busy disk is never repaired. With every tenth transfer, 8 MiB leaves clients 81%.
A window of 16 MiB would double each reader's wait for 5 points.

Windows live in the page cache. Direct I/O into buffers of our own was not built: 8 MiB for each open read on 12 disks
does not fit the node's memory bound.

## Hedging doubled the load

`scripts/hard-disks.sh` with three disks limited to 150 IOPS and 150 MB/s each, on an 8-core VM. MB/s over three
alternating runs of one binary, in which a variable disabled the later changes.

| Design | 8 reads, one disk | 8 reads, three disks | 24 reads, three disks | Bytes read per byte, three disks |
|---|---|---|---|---|
| No queue (as in a9255c6) | 121–142 | 248–317 | 170–216 | 1.3–1.8 |
| A queue and 8 MiB windows (aded1cd) | 150 | 227–241 | 242–244 | 1.6–1.8 |
| Also one disk for each read, and a hedge after 1.5 s (1966bc6) | 150 | 303–394 | 357–358 | 1.0 |

The queue was expected to suffice. By itself it made 8 reads on three disks slower: a wait of several windows exceeded
the hedge delay of at most 400 ms, so both replicas' disks loaded most windows. Windows of 4 MiB did not help (one run:
1.7 to 1.9 bytes per byte), because the wait follows the bytes in flight.

The price is that a read from a hard disk notices a paused host after 1.5 s. Content in the data directory keeps the short
delay.

## Writeback outside ext4

Pebble's `SyncTo` calls `sync_file_range` only on ext4, and `fdatasync` elsewhere. The store now makes the call itself.
A 1 GiB save on three nodes that share one XFS loop device, in four alternating runs:

| | Cache flushes at the device | Seconds |
|---|---|---|
| `SyncTo` | 3,842–4,017 | 4.2–4.9 |
| `sync_file_range` | 16–22 | 2.3–2.6 |

## Not resolved

The p99 of small saves ranged from 36 to 275 ms on that VM without any `--disk`, so the comparison in `docs/disks.md`
shows only that the median holds. That no small save waits for a disk is checked by tests with a hung and a slow one.
