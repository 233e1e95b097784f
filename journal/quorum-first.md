# Entries go to a quorum first

## Problem

At the design peak, the nodes wrote 14 bytes for each new byte. The counts are for one file of that mix, on 16 nodes with 129 shards and
five voters, at 60 files a second. A file had about 20 kB of new content.

| Bytes | kB |
|---|---|
| Log entries and hard states, of 5.8 entries on five voters | 6.9 |
| Checkpoints | 5.1 |
| The catalog of blobs, and Pebble's framing | 1.8 |
| **The write-ahead log (WAL), as Pebble writes it** | 13.8 |
| The rest of the 4 KiB blocks of its 27 fsyncs | 110.6 |
| Zeros ahead of a new WAL | 15.6 |
| Blobs, memtable flushes, compactions and the nodes' logs | 76 |
| **`write_bytes`** | 216 |

So the number of fsyncs decides the bytes. It also decides the CPU time: each is a wakeup of an idle process and two blocking system calls.
[Gathering](gathered-commands.md) reduces the entries. This reduces the fsyncs of each.

## Options

| Option | Result |
|---|---|
| Writes of 512 bytes | Not built. These disks have physical sectors of 4 KiB, so it would change only the counter. |
| One `pwritev2` with `RWF_DSYNC` instead of a write and an fdatasync | Not committed. 895 context switches for a file instead of 922, in simultaneous runs, and fewer late calls explain that as well. |
| That, and the goroutine gives up its processor before the call | Not committed. 858 switches. It needs a private function of the runtime. |
| Defer the appends that no commit needs | Kept. |

An [earlier version](messages-per-save.md) of the last gained nothing. It ran on few, busy shards, whose appends already shared their fsyncs. It
also held the appends in each shard and sent them at every tick, so it deferred nothing below 40 entries a second. Now the node holds them by
destination, and they leave with its next urgent append for that host. With voters in placement groups, a node has about ten such hosts.

## Measurements

Two clusters of 12 nodes ran `scripts/local-fleet.sh --shards 46 --rate 150` at the same time on one 32-core VM, three times. The VM waited
for its host 23%, 34% and 54% of the time. The runs preceded the gathering of commands. Each cell is without and with deferral, for a request.

| Stolen | WAL fsyncs | Appends | CPU, ms | New save, p50 in ms | p99 |
|---|---|---|---|---|---|
| 23% | 3.81 → 2.96 | 4.50 → 3.56 | 6.02 → 5.48 | 14.5 → 14.3 | 794 → 733 |
| 34% | 1.67 → 1.45 | 4.31 → 3.61 | 5.87 → 5.78 | 67 → 80 | 374 → 397 |
| 54% | 0.49 → 0.50 | 4.28 → 3.72 | 5.25 → 5.42 | 339 → 307 | 1,047 → 1,227 |

Two of five fsyncs would be 40%. A tenth of the commits were hedged, a shard that splits or moves defers nothing, and a saturated node batches anyway.

## The price

A commit waits for the slowest of a quorum, and not for the fastest of all, until it is hedged. The two runs that were not saturated disagree on
what that does to the median. For up to 0.5 s an entry is only on a majority, so a forced recovery after the loss of that majority can lose more.
A new leader needs one more round trip for its first commit.

## What remains

With gathering and three replicas, 12 nodes with 60 shards at 100 files a second wrote 12.2 bytes for each new byte. That run had a reclaim delay of 10 s.

| Cause | Bytes for a new byte | Explanation |
|---|---|---|
| Segments | 7.3 | Three replicas. By calculation, 3 more are the zeros ahead of them, and the rest is erasure and compaction. |
| WAL | 3.9 | 3.6 fsyncs for each entry, against the 3 of a quorum. Most of the 2.8 entries of a file have a client waiting. |
| Flushes and compactions | 0.2 | The cluster was small. |
| Other | 0.8 | What the kernel counts beyond the bytes of the writes |

The goal of 6 therefore needs the zeros to go, and fewer entries. A script appended 500 records of 25 kB to a file on ext4, each with an fdatasync,
six times. With zeros ahead the device wrote 54 kB for each, and the median took 0.14 to 0.21 ms. Without, it wrote 33 kB, in 0.23 to 0.34 ms. So the zeros
cost 2.5 bytes for a new byte, and take 0.1 ms off a save on that disk. They stay, because the latency of saves comes first, and a disk with slower
flushes pays for two of them without the zeros.
