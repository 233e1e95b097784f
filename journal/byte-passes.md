# The passes over a large file

## Problem

Until it was coded, a file of 5 MB cost 0.45 s of CPU and crossed the network 4.5 times. The encoder verified its source, offered
raw blocks to zstd again, and read every cell back over the network. The goals were a quarter of the CPU time, 3.4 network bytes
per byte, and a third of the CPU time for a cold read.

## Changes

| Change | Removes |
|---|---|
| The encoder decodes the parity and hashes the content in memory, and each host hashes what it stored (680507a) | 1.25 network bytes per byte |
| That check covers the source, so a local replica is read unverified | One hash of the content |
| Final blocks are not compressed again | One screening of each raw block |
| One buffer pool, with a stack instead of `sync.Pool` (61d0ba8, 6b773d3) | A buffer of each size that each processor kept to itself, and the allocation of stripes, rebuilt cells and disk requests |
| A cell on a disk is read with one request instead of eight (54d5e29) | Seven goroutines for each cell |

The first three were measured together, with [narrow codes](fragment-width.md), in one run on a 32-core VM. They took a save from
704 to 278 ms for 5 MB, and from 1,892 to 1,473 ms for 40 MB. The last two were not measured alone.

## Result

`dense -duration 10s -rates 14,4 cost` on three 8-core VMs, one run of each build on each. The new build has
[extents](extents.md), which write and read each fragment once more, and lacks 6b773d3.

| For one file | 704c5f7 | New | Goal |
|---|---|---|---|
| Save of 5 MB, ms | 572; 511; 633 | **392; 374; 334** | A quarter |
| Save of 40 MB, ms | 1,974; 1,758; 2,264 | **1,762; 1,694; 1,776** | A quarter |
| Network bytes per byte, 5 MB | 4.56; 4.55; 4.65 | **3.50; 3.50; 3.48** | 3.4 |
| Network bytes per byte, 40 MB | 4.48; 4.42; 4.42 | 3.22; 3.21; 3.21 | 3.4 |
| Cold read of 5 MB, ms | 78; 73; 111 | **62; 71; 69** | A third |
| Cold read of 40 MB, ms | 358; 308; 395 | **287; 280; 296** | A third |

One run of 25 s with 6b773d3 had 296 and 1,441 ms for the saves, and 55 and 299 ms for the reads. MinIO took 145 and 460 ms for
the saves on the 32-core VM, and 84 and 368 ms for the reads.

The 3.5 is the client's copy, the second replica and the 1.5 of `rs(4,2)`. Giving the encoder a fragment would make it 3.25, but
would send more content to the hosts that take most uploads, for 0.5% of the workload's network bytes.

## What remains

| Pass | Per byte, under `rs(16,4)` | Why it stays |
|---|---|---|
| SHA-256 of the upload | 1 | Rule 8 |
| SHA-256 of the content from the cells | 1 | Rule 9. It also verifies the replica. |
| SHA-256 of the fragments, by the encoder | 1.25 | It gives their checkpoints, before the bytes leave the verified memory. |
| SHA-256 of the stored fragments, by their hosts | 1.25 | The replicas are deleted on this evidence. A CRC32C would be a weaker check. |
| Parity, its decoding, and CRC32C twice | | About 3% of the time |
| TLS between nodes | 2.2, at both ends | |
| SSD: writes of replicas and fragments; reads of one replica and the fragments | 3.25; 2.25 | A save is durable on two SSDs, and fragments wait there for a long append. |
| The append to the extent | 1.25 | |

In the profile of that last save of 40 MB, SHA-256 has 12% and AES-GCM 5%: 245 ms, or half of the goal. The kernel's copies to
user memory have 18%, its preparation of new pages 17%, and wakeups and the Go scheduler about 15%. Faults of user memory are about
7%, against 9% before the pool.

The two kernel items are largely an effect of the VM, whose host [takes free pages back](large-blob-io.md). Direct I/O for the reads
and the append would avoid them. We did not build it: the page cache is what [serves recent reads](fragment-width.md) without a seek,
and a dense host runs out of seeks long before cores. A cold read has one hash, one TLS hop and one fill of the page cache, and none
can go.

## New large files

Four nodes on a 32-core VM, three alternating runs of `scripts/compare.sh`, in MB/s.

| Workload | 704c5f7 | 54d5e29 | MinIO, one process | Goal |
|---|---|---|---|---|
| `large-new --count 64 --corpus DIR` | 1,474; 1,571; 1,512 | **1,639; 1,488; 1,553** | 1,405; 1,026; 1,130 | 2x MinIO |
| `stream-save` | 604; 581; 548 | **512; 554; 586** | | 1,000 |

Neither changed, and both goals are missed. Neither workload encodes anything.

Samples of the goroutines show the 4 GiB save waiting in the direct writes of its two replicas, which share one disk. Three further
runs had 304, 827 and 332 MB/s. On a 2-core VM, `dd` gained nothing from writes of 2 or 4 MiB, or from `fallocate`.

The eight clients are bound by latency, at 160 ms for a file. By the samples, about 40 ms of that are the direct writes and their
queue, and the client hashes for about as long before it sends. [Hashing during the upload](overlapped-hash.md) from 32 MiB would
hide that, but would cost a marker for each such content, and upload more duplicates. We did not try it.

## Evicting what nothing reads again

A profile of `dense -megabytes 40 -rates 3.5 cost` on 220c1d6 put 29% of the time into three passes that fill fresh pages of the cache.
We had kept the cache for recent reads, but only one of the three serves those. Since the [hot tier](hot-tier.md), a blob moves to a
disk only when few clients read, and a replica is deleted right after the encoder has read it. One `fadvise` after each window or block
lets the next reuse its pages. Direct I/O would also save the copy, but needs aligned buffers of 8 MiB and a second descriptor.

These are ms for one file of 40 MB: the shares of the samples, times the measured CPU time. Each build ran once under `perf`, on one 8-core VM.

| Work | Bytes per byte | Before | With eviction |
|---|---|---|---|
| SHA-256 | 4.5 | 181 | 186 |
| TLS, with its copies | 2.2 at each end | 124 | 124 |
| Sockets between nodes | 2.2 at each end | 143 | 118 |
| Reads of the replica and of the sealed fragments | 2.25 | 302 | 170 |
| The append to the extent | 1.25 | 193 | 32 |
| Faults of the heap | | 193 | 46 |
| The Go scheduler of 24 mostly idle processes | | 176 | 146 |
| The rest: parity, checksums, files, Raft, handshakes, HTTP | | 412 | 336 |
| All | | 1,724 | 1,158 |

The eviction accounts for about 290 ms. The faults fell because the second run found memory that the VM had touched before. The cold read
that followed rose from 289 to 376 ms, all of it in the fill of the cache: it had been reusing the pages that the save left.

A quarter of 704c5f7's time is 425 ms. The first three rows alone are 428, so that goal needs fewer hashes or no TLS.
