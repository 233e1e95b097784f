# Small saves beside large uploads

## Problem

`mixed --rate 100 --bulk-rate 450MB` on a 32-core VM raised the p99 of small duplicate saves from
about 11 ms to 4,161 ms. That run followed several multi-gigabyte workloads on the same disk. Each upload
bounded its own writeback, so once the disk fell behind, about forty uploads were queued ahead of every
fsync.

## Options

Alternating runs on another 32-core VM, whose host was busy during the first round. All rows but the
first include the changes kept in [small-save-latency.md](small-save-latency.md).

| Variant | `mixed-capacity`, duplicate saves/s | Their p99, ms | p99 beside 300 MB/s, ms | S3 `large-duplicate`, MB/s |
|---|---|---|---|---|
| Baseline | 788; 1,283; 1,469 | 48; 33; 32 | 119; 23; 20 | 1,910; 2,859; 3,210 |
| Two blocks in flight for each node (kept) | 1,043; 1,711; 1,689 | 37; 22; 22 | 171; 23; 20 | 2,455; 3,280; 3,040 |
| One block in flight | 995; 1,725 | 35; 19 | 73; 20 | 2,135; 2,970 |
| Two blocks, and direct I/O from the second block | 1,025; 1,774 | 37; 24 | 33; 57 | 980; 1,005 |

The bound helps when the disk is contended, and changes nothing at 300 MB/s, which this disk keeps up
with. Early direct I/O writes duplicates that would have been discarded in the page cache.

## Direct writes of content that is known to be new

Under 450 MB/s of uploads, a third of the nodes' CPU time went to zeroing fresh page cache. When a declared hash
has missed the index, the upload is no duplicate, so the page cache gains it nothing.

| Three alternating rounds | p99 of small duplicates, ms | Of small new files | Median 32 MiB upload, ms |
|---|---|---|---|
| Buffered | 170; 498; 14 | 172; 580; 19 | 161; 5,738; 103 |
| Direct (kept) | 19; 30; 19 | 29; 44; 22 | 84; 86; 84 |

Two of six further direct runs had 187 and 393 ms. In both, the uploads themselves fell behind, so the
VM's disk probably had less than its usual bandwidth. Uploads without a declared hash stay buffered.

## Direct reads

We guessed that page cache misses limited a large read. Reading with O_DIRECT (commit bc5ee8e, removed
in ca7f37d) gave 624, 671 and 656 MB/s for 1 GiB, against 373, 685 and 650. The client receives, hashes
and compares on one goroutine, which is the more likely limit.
