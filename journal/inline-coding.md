# Coding during the upload

## Problem

A new large file was written as three replicas, read again, coded, and written as fragments. That took 4.5 disk writes for each
byte, and 18 to 19 ms of CPU for each MB, two thirds of it after the acknowledgement. Under load the conversions queued without bound.
[The third replica](third-replica.md) made it worse: `large-new` fell from 1,128 to 795 MB/s on 12 nodes.

The first design had rejected coding before the acknowledgement, because a save would wait for the slowest of many hosts, and
short-lived files would be coded for nothing. A prototype without failure handling halved the CPU time, so the question was reopened.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Two uploads of one content | The fragments are listed before the link, and the loser continues as a duplicate. | Several encodings in an entry would keep the single round of log writes. That saves 2 ms of a save that takes tens, and every probe, plan and read would have to handle them. |
| A host that fails or is late | Acknowledge with k+2 fragments that survive any zone, and list a placeholder that repair replaces. | Waiting for all k+m makes each save as slow as the slowest of up to 20 disks. A rebuild before the acknowledgement reads the whole file again. |
| Too few fragments | Spare hosts rebuild them. Without those, three hosts decode replicas from the sealed fragments. | Rebuilds alone do not suffice. Replicas are needed to heal an entry whose encoding is damaged, and they need no spare host in the right zone. |
| The scheme, before the stored size is known | The first 8 blocks predict it. | The declared size would give a compressible file of 10 MB sixteen fragments on hard disks, which no conversion narrows. |
| A body that may be a duplicate | It waits in the local spool, and never leaves the node. | Streaming it costs 1.5 network bytes for each byte, and all of its compression. |
| No memory for a stripe | Spool the body, and wait for memory once it has arrived. | Waiting first lets 10 slow clients hold all of a node's memory. Replicas would triple the work just when the node is busiest. |

With three zones, the codes have no spare fragment beyond a zone, so the first version wrote replicas after every failure during a body: 3 more bytes for each, and then a conversion. A rebuild of one fragment of
`rs(6,3)` writes a sixth of a byte. It is the urgent rebuild that duplicates already use, and gets one attempt. A body above 1 GiB gets none, because its sealed fragments could be fenced meanwhile.
A host cannot join in the middle of a body instead, since the coordinator has discarded the earlier stripes.

## Simulation

Large seeds save one content through three nodes at once, and kill, pause or stall up to three hosts in the middle of a body. At each such
acknowledgement, copies of the disks must yield the content without any two machines and without any zone.

**A wrong guess.** The first version relied on concurrent saves to reach the refusal of a second encoding, and never did in 81 attempts:
with blocks of 256 bytes, every body is small enough to take a claim. The saves now bypass the claim, as a registry push does.

A mutation that links after a refusal survived 30 seeds, and was dropped. It is harmless unless the winner's fragments are lost within
the race. `TestRefusedCodedUploadDoesNotRelyOnTheListedEncoding` forces that order, and catches it.

## Against conversion afterwards

`artifacts --rate 16 --duration 25s --count 40 --size 128MB` has real sizes, reads four fifths of its files within 10 s of their save, and
deletes as many files as it saves. It ran on 12 nodes with epochs of 3 s, on four cores of a busy machine, three times in turn.

| | Conversion | Coded upload |
|---|---|---|
| CPU ms for a request | 24.8; 22.2; 27.3 | 19.1; 17.9; 17.9 |
| kB written for a request | 1,873; 1,910; 1,983 | 832; 779; 748 |
| kB between peers | 3,066; 3,219; 3,750 | 2,948; 2,656; 2,765 |
| Saves from 1 MiB, p50 in ms | 47; 65; 73 | 37; 33; 26 |
| Reads, p50 in ms | 18; 19; 27 | 13; 8; 7 |

The first column includes the conversion of the 40 files of the pool. That pool was too small, so in both a quarter of the deletes found no
file. Short-lived files do not favor replicas at all: three of them are more bytes than a code.

### On modeled hard disks

`dense -ssd-in-memory -nodes 13 -disk-gib 8 -pool 80 -duration 25s -rates 8 mix`, with epochs of 2 s, no reclaim delay and a cache of 16 MiB, ran with three seeds. *Conversion* is the same code with
`DefersCoding` set. All six runs shared one VM, with four cores each, which were nearly saturated.

| | Conversion | Coded upload |
|---|---|---|
| Disks busy, % | 8; 4; 6 | 9; 6; 8 |
| Seeks for a save and its three reads | 9.4; 4.9; 5.7 | 11.2; 6.8; 7.4 |
| MB written to the disks for a save | 0.7; 0.8; 0.3 | 3.2; 3.0; 1.8 |
| MB on the SSDs at the end | 1,379; 1,511; 1,816 | 521; 441; 753 |
| CPU ms for a save | 317; 265; 263 | 381; 213; 230 |
| Reads, p99 in s | 3.9; 1.8; 2.8 | 14.7; 1.7; 2.1 |

**Coded uploads cost 20 to 40% more seeks here,** nearly all in reads. Their fragments reach the disks within three epochs, so some early reads find them there. The conversions had not caught up: they had written a quarter as much,
and left three times the bytes on the SSDs. The first coded run also had 7 failed deletes, whose messages we did not keep. That workload cannot delete a file behind one that is still being read, so it probably ran out of paths.
Most deletes of so short a run remove preloaded paths, so it says little about short-lived files.

## The goals

[The goals for large files](goals-large-files.md) has the present state.
`scripts/measure-large-saves.sh` ran three times on a quiet 32-core VM, with 12 nodes of `rs(6,3)`, before "Keep a late host in a coded upload" and
"Decode the frames of a coded upload once". **The VM's one disk slowed down to a few hundred MB/s during each run,** so all rates of new bytes are
those of the disk. e0dbde8 reached the time limit in every run, and a dash marks what it did not finish.

| MB/s | Coded upload | e0dbde8, before its conversion | MinIO | Goal |
|---|---|---|---|---|
| 10 GB of new 32 MiB files | 1,022; 777; 500 | -; 335; 322 | 642; 312; 410 | 1.2x MinIO: met, 1.9x |
| 3 GB more through S3 | 298; 261; 461 | | | |
| 70% duplicates, after those | 3,795; 3,370; 3,474 | -; 3,178; 2,808 | 372; 877; 303 | 4x: not shown |
| The same through S3 | 2,635; 2,417; 2,862 | - | | 2x: not shown |
| One stream of 1 GiB | 188; 321; 353 | - | 235; 397; 539 | 1,300: not shown |
| The same through S3 | 585; 495; 277 | | | |
| The registry, 47 MB in a chunked `PATCH` | 1,120; 925; 899 | | | |
| Compressible executables of 47 MB | 1,126; 1,066; 1,109 | | | |

MinIO writes each duplicate, so the slow disk flatters the ratios of 9x and 7x. Against its 1,854 MB/s on a faster disk they would be 1.9x and 1.4x.
The first native stream wrote 3 bytes for each, probably through the mistake described below.
The drop of `large-duplicate` below 1,000 MB/s after the third replica did not recur, now that no conversion follows the earlier files.

| For a new MB | Quiet, 32 cores | Four saturated cores | Goal |
|---|---|---|---|
| CPU ms, native, 32 to 47 MB | 7.6; 8.2; 8.3 | 5.1; 5.9; 5.4 | 4: **missed** (e0dbde8: 14 to 28) |
| S3, with its MD5 | 9.9; 10.1; 10.2 | | |
| The registry | 7.4; 7.5; 8.0 | | |
| Compressible | 17.2; 17.7; 17.0 | 13.0; 12.9; 13.6 | |
| 5.3 MB | | 9.4; 11.5; 10.1 | 7: **missed** (27 to 37) |
| MB written | 1.50; compressible 0.59 | 1.50; at 5.3 MB 1.53 | 1.6: met |
| MB on the network, the client's included | | 2.4 | 2.5: met |

Idle cores cost more for each byte, presumably because each block then wakes a sleeping thread.

## Single changes

These ran on the four cores, three times in turn.

| Change | Measure | Before | After |
|---|---|---|---|
| Duplicates stay in memory, and take their MD5 from the index (before: e0dbde8) | S3, 23 MB, 70% duplicates, MB/s | 585; 653; 601 | 1,135; 1,022; 1,041 |
| Each zstd frame is decoded once | Compressible, CPU ms for a MB | 13.0; 12.9; 13.6 | 11.6; 10.8; 12.1 |
| A late host stays in the upload | MB written for a MB | 1.6 to 2.1 in 11 runs | 1.50 in 3 |

**The last was a mistake of the first version.** It refused a code if a chosen host was marked unresponsive. But a node marks each host that loses the
hedge of a read, so after a burst of reads on saturated cores, its saves wrote replicas for 5 s. It also gave up a needed host after 1 s. Both made
the disks write more just when they were behind.

## What stands in the way

A profile of 40 MB files has 4.6 ms for a MB:

| ms | Spent on |
|---|---|
| 1.3 | System calls: sockets, and 0.3 for direct writes |
| 1.0 | AES-GCM, and copies, most of them around `crypto/tls` |
| 0.7 | CRC32C in four passes, XXH3, and the parity with its check |
| 0.5 | SHA-256 |
| 0.2 | The test for incompressible blocks |
| 0.9 | The scheduler, Raft and the rest |

A file of 5 MB adds about 22 ms for its nine streams, files and 36 fsyncs. "Try three cheaper paths for the bytes of coded uploads" has these designs, and
"Remove the three trial paths of coded uploads" removes them.

| CPU ms for a MB | 47 MB | 5.3 MB | Verdict |
|---|---|---|---|
| As kept | 5.4; 6.0; 6.2 | 9.4; 11.5; 10.1 | |
| AES-GCM records of 128 KiB outside `crypto/tls` | 5.9; 5.0 (one result was lost) | 10.1; 8.4; 8.4 | About 10% less, for a record layer of our own |
| Socket calls of 512 KiB | 5.5; 5.3; 5.4 | 11.6; 9.9; 9.0 | Within the noise, for four times the memory of a stream |
| Fragments of one block as records in a segment | 6.0; 6.8; 6.3 | 12.1; 13.2; 12.9 | Worse, although it needs no file and one fsync. It copies each fragment into the page cache. |

The last design does not affect files of 47 MB, so that cell shows the noise. None reaches either goal: the transfer alone takes over 2 ms for a MB.

## One pass over a stripe

On the quiet 32-core VM, a profile of 47 MB files has 8.3 ms for a MB, already with the change below: 1.9 to send, 1.4 to receive, 1.0 for the encoder, 1.0 for the hashes, 0.5 for the disk, 0.35 for the client's bytes, and 0.3 each for the
test of compressibility and the scheduler. The scheduler is thus **not** why idle cores cost more, as we had guessed. The copies within those steps take 1.0 ms, so the likelier cause is that each step finds the bytes in another core's cache.

A stripe of 9 to 20 MiB went through memory four times: for the parity, twice for the checksums, and for the parity's check. Those now share one pass over columns of 32 KiB.

| `BenchmarkEncoder` on four busy cores, µs for a MiB | Before | After |
|---|---|---|
| `rs(6,3)` | 114; 223; 169 | 117; 70; 67 |
| `rs(16,4)` | 382; 365; 357 | 202; 115; 193 |

With four cores at work, that is at most 0.3 and 0.8 ms of CPU for a MB, which is within the noise of a whole save.

That version computed the checksums only once, which was a mistake. Wrong bytes were still refused, but a miscomputed checksum went into all headers of its stripe. Its cell could then be neither read nor
rebuilt, and the scrub, which compares digests, would not notice. The verifier now sums each column again while it is in the cache. In three alternating runs on busy cores, `rs(6,3)` took 132; 119; 240 µs against 84; 100; 208,
and `rs(16,4)` 153; 225; 172 against 135; 202; 321. `TestEncoderWritesNoStripeWithWrongChecksums` fails without it.

A fragment's catalog row needs no sync, since a start adopts a file without one. That is among [the trials for small saves](small-beside-large.md). Files of 5.3 MB took 11.1 and 11.3 ms for a MB
without that sync, and 13.6 and 11.6 with it. So small a gain was not worth making adoption, which waits for a fence of the index, the normal end of a crash.
