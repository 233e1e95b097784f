# The goals for large files

Unless a row says otherwise, 12 nodes with `rs(6,3)` ran on one quiet 32-core VM through `scripts/measure-large-saves.sh`. Semicolons separate runs.
*In memory* means that its data was on tmpfs, so that the cores are the limit. The first of those runs also paid for the VM's first use of its memory. *Busy* means four cores of a machine with a load average near 100.

| Goal | e0dbde8 | Result | Designs built against its largest cost | What stands in the way |
|---|---|---|---|---|
| CPU for a new MB from 40 MB: 4 ms | 14 to 28 | **Missed:** 7.6 to 8.3. In memory, one stream takes 13.0; 6.7; 7.1. Four saturated cores take 5.1 to 5.9. | The transfer: [own AES-GCM records, and larger socket calls](inline-coding.md#what-stands-in-the-way). Also [one pass over a stripe](inline-coding.md#one-pass-over-a-stripe). | Sending and receiving 1.33 bytes over TLS take 3.3 of 8.3 ms, and hashing 1.0. MinIO takes 3.7 to 4.0 ms in one process, with no transfer. |
| At 5 MB: 7 ms | 27 to 37 | **Missed:** 19.1; 11.5; 12.2 in memory | The cost of each fragment: records in a segment, and [one fsync less](inline-coding.md#one-pass-over-a-stripe) | Files of 32 MiB already take 8.4 to 9.2 ms there. The nine streams and files add 15 ms to each save, and the scheduler alone takes about 8% of the time. |
| Disk writes for a byte: 1.6 | 3.5 | Met: 1.50. **A new multipart upload misses it, with about 3.** | [Range parts, and an assembly during the upload](multipart-cost.md) | An acknowledged part must be durable, and the whole is another content. |
| Network bytes: 2.5 | 3.4 | Met: 2.4 | | |
| 10 GB of new files: 1.2 times MinIO | 0.5 | Met where the disk is the limit: 1.9. **Missed in memory:** 0.46; 0.78; 0.74. | Those of the first row | The first row: each byte takes 2.3 times the CPU time of a MinIO that runs on one host. |
| 70% duplicates, native: 4 times MinIO | 1.7 | Met where the disk is the limit: 9. **Missed in memory:** 1.3; 1.5; 1.5. | The new 30%: the designs of the first row. The duplicates: [the margin](duplicate-margin.md). | The goal is 11,800 MB/s there. The eight clients hash at most 12,500, and the new 30% alone limit the load to 7,700. |
| The same through S3: 2 times | 1.0 | Met where the disk is the limit: 7. **Missed in memory:** 1.1; 1.2; 1.2. | The same; a spool in memory, with the MD5 from the index | The same, and a new body waits for its MD5, at 667 MB/s. |
| One saving stream: 1,300 MB/s | 856 | **Missed in memory:** 893; 1,058; 1,007 | [A pipeline with direct writes](single-stream.md#saves); [hashing during the upload](overlapped-hash.md); one pass over a stripe | [Two serial stages](#one-stream) of about 1,150 and 1,280 MB/s, on a VM that hashes 1,571 instead of the 1,790 that the goal assumes. The stream has 90% of the first. |
| One reading stream: 1,650 MB/s | 1,374 | Met by S3 and the registry: 1,700 to 2,035. The Go client: 1,480 to 1,700. | [Deeper queues, and parallel hashing](single-stream.md#hashing-in-parallel) | One connection carries about 1,900 MB/s without any hash. |
| Save by hash of a cold 1 GiB file: as a small one, nothing read | 455 ms, 1.5 GB | Met: 4.7 to 7.0 ms and 6 kB, against 5.0 to 9.7 ms for 2 kB (four busy cores, on disk) | | |
| Two replicas for under 2 s at the p99 | Minutes | [Met](bounded-backlog.md): 38 to 68 ms | | |
| A range of 4 KiB moves 130 kB | 960 kB | [Met](hash-once.md): 31 to 122 kB | | |
| A cold read of 6.3 MB takes 7 seeks | 16 | Met: 6.2 on 24 nodes, with `dense -megabytes 6.3 cost` | | |
| The last of a pull storm on 400 hosts: 12 s | 34 s | **Missed:** [12.1 s](full-size.md#the-final-code-beside-e0dbde8), and 14.2 and 16.2 s on noisier VMs | [Redirects, and a tree of relays](pull-storm.md) | In the run of 16.2 s, [three of the four late machines](pull-storm.md#the-last-machines-on-400-hosts) lost 40 to 57% of their time to other tenants. The last is not explained. |
| Small-save p99 beside large files: 4 round trips' | 15 | **Missed:** 8.2, and 6.6 in the run before | The node's processors: [a short readahead, and two rate limits](small-beside-large.md). Also one fsync less. | The ratio was 4.3 to 5.6 and 6.3 to 7.0 in those runs without any large file. |

## In memory

Three runs in turn with `minio-single`, whose cases all use S3. Each case has eight clients, unless it has one file.

| Case of `measure-large-saves.sh` | MB/s | CPU ms for a MB | MinIO, MB/s | Its CPU |
|---|---|---|---|---|
| `native large-new --count 300` | 1,309; 2,298; 2,060 | 16.5; 8.4; 9.2 | 2,845; 2,946; 2,786 | 4.0; 3.7; 4.0 |
| `native stream-save --size 2GiB` | 893; 1,058; 1,007 | 13.0; 6.7; 7.1 | | |
| `native large-duplicate --count 200` | 3,770; 4,641; 4,462 | | | |
| `s3 large-duplicate --count 200` | 3,139; 3,709; 3,477 | | 2,910; 3,045; 2,890 | |
| `native large-new --size 5MB --count 600` | 749; 999; 928 | 19.1; 11.5; 12.2 | | |
| `multipart 47000000 48` | 551; 841; 721 | 42.5; 27.9; 28.6 | 2,435; 2,595; 2,376 | 5.8; 5.5; 5.8 |
| `multipart 900000000 1 1` | 320; 306; 340 | 26.1; 24.2; 25.6 | 1,201; 1,350; 1,107 | 4.4; 4.2; 4.6 |

**A new multipart upload is the slowest path.** [Its own entry](multipart-cost.md) has eight designs. Those that were kept help duplicates and compressible files.

### One stream

In a profile of most of the first run, SHA-256 took 1.11 s. The goroutine that computes it took 1.51 s, because it also computes the CRC32C of each slice, and the encoder's took 1.36 s. With SHA-256 at 1,571 MB/s,
those stages are limited to about 1,150 and 1,280 MB/s. The goal thus needs both to shrink: the CRC32C would have to leave the hashing goroutine, and the parity would need two cores. Neither was measured on idle
cores, and each adds a wakeup for each block or stripe, which the goals for CPU time count against it.

## Each API

These ran on the busy cores, three times in turn with `minio-single`, so only the CPU times are steady. The files have 47 MB, and the compressible ones are cut from executables.

| Case | MB/s | CPU ms for a MB | MinIO, MB/s | Its CPU |
|---|---|---|---|---|
| Native, 32 MiB | 277; 211; 519 | 6.3; 7.5; 6.6 | | |
| Native, compressible | 140; 232; 315 | 13.6; 13.7; 11.8 | | |
| S3, one stream of 900 MB | 205; 307; 466 | 7.9; 7.1; 6.8 | 287; 241; 552 | 4.9; 4.5; 4.1 |
| S3, compressible | 117; 262; 273 | 14.9; 14.6; 14.4 | 457; 346; 797 | 4.4; 4.3; 4.2 |
| The registry | 260; 403; 567 | 7.2; 7.1; 5.6 | | |
| The registry, compressible | 128; 275; 276 | 13.4; 12.5; 12.7 | | |

On a disk, a compressible file wrote 0.6 bytes for each.
