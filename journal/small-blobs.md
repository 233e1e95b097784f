# Where small blobs live

The median artifact has 16 KiB. Its seal is the first serial fsync of a new save, and two copies may
take only 2.05 bytes per byte, so one copy has a budget of 1.025, or 1.1 after 90% are deleted.

## Options

`BenchmarkSmallBlobDesigns` (added in ba7face, removed in 9230064) writes durable 16 KiB blobs: 2,000
from one client and 20,000 from 64. Ranges of three alternating runs on a 2-core VM, on ext4 without
a journal, with other work running.

| | Segments | Values in Pebble | One file each |
|---|---|---|---|
| 1 client, p50 in ms | 0.18–0.28 | 0.28–0.40 | 0.58–1.93 |
| 1 client, p99 in ms | 0.68–1.07 | 0.52–1.44 | 0.78–3.09 |
| 64 clients, puts/s | 25,960–33,041 | 5,765–12,003 | 2,539–3,724 |
| 64 clients, p99 in ms | 4.4–6.2 | 19–36 | 102–155 |
| 64 clients, CPU µs per put | 27–36 | 153–210 | 361–551 |
| 64 clients, bytes written per byte | 1.04–1.07 | 2.8–2.9 | 1.27–1.28 |
| Space per byte, without Pebble's WAL | 1.017 | 1.04–1.20 | 1.26 |
| The same 8 s after deleting a random 90% | 1.019 | 3.3–4.2 | 1.35 |

Segments are kept. Pebble ran with the node's options, without value separation, and with only
330 MB, where its write amplification is lowest. Its values would also share the WAL with every Raft
log. The file design had no catalog, which favors it.

## Making the fsync an overwrite

An fdatasync after an append must also write the inode. Zero-filling whole segments would write every
byte twice, also at peak load. Instead, a batch under 64 KiB that extends the file appends 512 KiB of
zeros in the same write, and a larger batch only appends. This change alone, one client, in three
alternating pairs on a busier machine:

| | With padding | Without |
|---|---|---|
| p50 in ms | 0.46, 0.33, 0.36 | 0.87, 0.65, 0.49 |
| p99 in ms | 2.7, 2.2, 1.8 | 4.1, 3.7, 2.3 |
| MiB written to the device for 31 MiB of blobs | 80 | 48–55 |

`getrusage` first reported 13 bytes written per byte with padding. The device's counter shows 2.6.
The likely cause is that the kernel charges a whole large folio each time it is dirtied.

## Checking the order of writes

`TestCrashBeforeEveryWrite` recovers a power-loss image taken before each file operation. Each of ten
syncs in seal, delete and compaction was removed in turn, and the test failed all ten times.

## The zeros in a cluster

The goal is 6 disk bytes for a new byte. The commit "Append small blobs without zeros ahead" removes the zeros, and "Write zeros ahead of small blobs again" restores them. Two clusters ran
`scripts/local-fleet.sh --shards 46 --rate 50` side by side on 4 cores of a busy machine, three times, on ext4 without a journal.

| | With zeros | Without |
|---|---|---|
| Disk bytes for a new byte | 10.5; 11.0; 10.0 | 7.9; 9.1; 8.6 |
| Segments, kB for a request | 18.4; 17.5; 17.7 | 13.2; 10.4; 12.0 |
| Logs, kB for a request | 17.6; 16.7; 16.1 | 16.7; 16.4; 16.1 |
| The step `offer` of a typical new save, ms | 1.9; 2.5; 2.6 | 2.0; 2.8; 3.1 |

The zeros stay. Without them each seal is slower, and the goal is still missed: three replicas take 3.2 bytes, and the 4 KiB blocks of the logs' fsyncs another 4.5.
