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

The 8 reads on three disks miss the goal in most runs. The likely cause is that a few files do not spread evenly, and a run
lasts until its busiest disk has finished. On 8 disks with `rs(4,2)`, 8 reads first reached 780 to 789 MB/s, and 24 reads
832 to 950. On 317d268 and another VM, they reached 1,111; 1,129; 1,005 and 1,084; 1,078; 1,085. The cause of that gain was not isolated.

## Writeback outside ext4

Pebble's `SyncTo` calls `sync_file_range` only on ext4, and `fdatasync` elsewhere. The store now makes the call itself.
A 1 GiB save on three nodes that share one XFS loop device, in four alternating runs:

| | Cache flushes at the device | Seconds |
|---|---|---|
| `SyncTo` | 3,842–4,017 | 4.2–4.9 |
| `sync_file_range` | 16–22 | 2.3–2.6 |

## The p99 of small saves

The first measurement used `bench mixed --rate 300`, whose bursts reach ten times that rate. Its p99 ranged from 36 to
275 ms without any `--disk`, which hid any difference. The script now uses `bench peak --rate 150`, which has no bursts.
The p99 in ms, without / with `--disk`. Runs 4 to 6 used new clusters on the same VM.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| No other load | 6.2 / 5.5 | 8.5 / 6.6 | 5.7 / 9.4 | 7.6 / 8.7 | 12.2 / 7.7 | 6.4 / 8.6 |
| Large reads | 13.4 / 15.6 | 12.4 / 18.9 | 11.0 / 14.5 | 18.0 / 30.7 | 20.1 / 23.0 | 17.9 / 18.5 |
| Large saves | 13.1 / 23.1 | 16.8 / 22.1 | 18.9 / 32.3 | 32.2 / 43.0 | 30.8 / 40.0 | 27.5 / 34.5 |

No difference was expected, but all 12 pairs under load show one. It is well under the 56 ms of one 8 MiB transfer, and
tests with a hung and a slow disk check that no small save waits for one. Two causes are likely and untested: the moves
copy another 3.1 to 3.3 GiB in each run on the same processors, and only the cluster with disks serves the reads. That
cluster also ran second in every pair.

## A drain without space

Counting a draining disk's blobs against the node's free space was expected to make rebalancing move them to other hosts.
But rebalancing stops once the node is about as full as the cluster. The node now moves away each blob that has no local
target. One run each on local processes with 60 files of 16 MiB, until `disk remove` succeeded:

| The node's space | Rebalancing only | Now |
|---|---|---|
| The other disk and `--data` are full | 6 of 24 blobs stay | 23 s |
| The other disk is full, `--data` is not | All 33 stay | 27 s |
| No other disk, `--data` is full | 8 of 24 stay | 22 s |
| The same on eight nodes | 22 of 43 stay | 25 s |
| No other disk, `--data` has space | 2 s | 2 s |

The stalled runs ended after 130 s. The times include the wait for the next pass, of up to 30 s.
