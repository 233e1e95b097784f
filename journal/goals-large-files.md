# The goals for large files

Unless a row says otherwise, 12 nodes with `rs(6,3)` ran on one quiet 32-core VM through `scripts/measure-large-saves.sh`. Semicolons separate runs.
*Busy* means four cores of a machine with a load average near 100, with the data in memory.

| Goal | e0dbde8 | Result | Designs built against its largest cost | What stands in the way |
|---|---|---|---|---|
| CPU for a new MB from 40 MB: 4 ms | 14 to 28 | **Missed:** 7.6 to 8.3, and 5.1 to 5.9 on four saturated cores | The transfer: [own AES-GCM records, and larger socket calls](inline-coding.md#what-stands-in-the-way). Also [one pass over a stripe](inline-coding.md#one-pass-over-a-stripe). | Sending and receiving 1.33 bytes over TLS take 3.3 of 8.3 ms, and hashing 1.0. MinIO takes 4.1 to 4.9 ms in one process, with no transfer. |
| At 5 MB: 7 ms | 27 to 37 | **Missed:** 9.4 to 11.5 on four cores | The cost of each fragment: records in a segment, and [one fsync less](inline-coding.md#one-pass-over-a-stripe) | The same, and 22 to 29 ms for the nine streams and files. Wakeups are the largest part of that. |
| Disk writes for a byte: 1.6 | 3.5 | Met: 1.50. **A multipart upload writes 3.2.** | | See below. |
| Network bytes: 2.5 | 3.4 | Met: 2.4 | | |
| 10 GB of new files: 1.2 times MinIO | 0.5 | Met where the disk is the limit: 1.9. | | With scarce cores, MinIO is faster, as the table below shows. |
| 70% duplicates, native: 4 times MinIO | 1.7 | **Missed** when busy: 2.7; 4.3; 2.4. Where the disk is the limit: 9. | The new 30%: the designs of the first row. The duplicates: [the margin](duplicate-margin.md). | The new 30% alone take 2 ms for each MB of the load, and MinIO takes 4.3 for all. No quiet machine with a fast disk has run this. |
| The same through S3: 2 times | 1.0 | **Borderline** when busy: 2.0; 3.4; 1.6. Where the disk is the limit: 7. | The same; a spool in memory, with the MD5 from the index | |
| One saving stream: 1,300 MB/s | 856 | **Not shown.** Busy: 255; 378; 608, and MinIO 287; 241; 552. | [A pipeline with direct writes](single-stream.md#saves); [hashing during the upload](overlapped-hash.md); one pass over a stripe | A stream takes 4.9 to 5.9 ms for a MB, so 1,300 MB/s need seven idle cores and a disk of 2 GB/s. No run had both. |
| One reading stream: 1,650 MB/s | 1,374 | Met by S3 and the registry: 1,700 to 2,035. The Go client: 1,480 to 1,700. | [Deeper queues, and parallel hashing](single-stream.md#hashing-in-parallel) | One connection carries about 1,900 MB/s without any hash. |
| Save by hash of a cold 1 GiB file: as a small one, nothing read | 455 ms, 1.5 GB | Met: 4.7 to 7.0 ms and 6 kB, against 5.0 to 9.7 ms for 2 kB (four busy cores, on disk) | | |
| Two replicas for under 2 s at the p99 | Minutes | [Met](bounded-backlog.md): 38 to 68 ms | | |
| A range of 4 KiB moves 130 kB | 960 kB | [Met](hash-once.md): 31 to 122 kB | | |
| A cold read of 6.3 MB takes 7 seeks | 16 | Met: 6.2 on 24 nodes, with `dense -megabytes 6.3 cost` | | |
| The last of a pull storm on 400 hosts: 12 s | 34 s | **Missed:** 16.2 s, and 96 of 100 machines within 12 s | [Redirects, and a tree of relays](pull-storm.md) | [Three of the four late machines](pull-storm.md#the-last-machines-on-400-hosts) lost 40 to 57% of their time to other tenants. The last is not explained. |
| Small-save p99 beside large files: 4 round trips' | 15 | **Missed:** 8.7, before the limit on large transfers | The node's processors: [a short readahead, and two rate limits](small-beside-large.md). Also one fsync less. | The ratio is 8.2 without any large file. |

## Each API

These ran on the busy cores, three times in turn with `minio-single`, so only the CPU times are steady. The files have 47 MB, and the compressible ones are cut from executables.

| Case | MB/s | CPU ms for a MB | MinIO, MB/s | Its CPU |
|---|---|---|---|---|
| Native, 32 MiB | 277; 211; 519 | 6.3; 7.5; 6.6 | | |
| Native, compressible | 140; 232; 315 | 13.6; 13.7; 11.8 | | |
| S3, one stream of 900 MB | 205; 307; 466 | 7.9; 7.1; 6.8 | 287; 241; 552 | 4.9; 4.5; 4.1 |
| S3, compressible | 117; 262; 273 | 14.9; 14.6; 14.4 | 457; 346; 797 | 4.4; 4.3; 4.2 |
| S3, in parts of 8 MiB | 99; 141; 175 | 23.2; 24.6; 20.0 | 347; 276; 512 | 5.1; 5.1; 5.2 |
| The registry | 260; 403; 567 | 7.2; 7.1; 5.6 | | |
| The registry, compressible | 128; 275; 276 | 13.4; 12.5; 12.7 | | |
| Native, 32 MiB with 70% duplicates | 1,117; 1,329; 1,874 | | | |
| The same through S3 | 801; 1,065; 1,277 | | 410; 312; 793 | |

On a disk, a compressible file wrote 0.6 bytes for each.

**A multipart upload is the slowest path, and `aws s3 cp` takes it from 8 MiB on.** Each part is coded and stored. The completion reads them all, computes the SHA-256 and the MD5 of the
whole, and codes that again. To avoid it, a content would have to consist of other contents, which [whole files](whole-files.md) rule out. Nothing was built against this cost.
