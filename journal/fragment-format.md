# Fragment format

Compressed blocks vary in length, files reach 1 TiB, hosts have hard disks, and a stalled read may hold only one block.

## Size of a cell

| Option | Result |
|---|---|
| One stripe for each block | Not built. A degraded read would be simple, but every block of every read would take 16 requests of about 32 KiB, and 16 seeks. |
| One run of the file for each fragment | Not built. The encoder would need the compressed size in advance, and a degraded read would move k times the lost bytes. |
| **Cells of 1 MiB** | A block lies in one or two cells. Only a degraded read needs a whole stripe. |

Decoding each lost range by itself would move 4.75 times the file with four data fragments of RS(16,4) down. The blocks
of a read therefore share decoded stripes, which brings that within 10% of once. The stripes belong to the node and expire
after a second, so a stalled client holds none.

A healthy read checks no fragment checksum, because the block's SHA-256 covers it. Hosts hash their cells only after a
mismatch. A rebuild needs to know that its output is right without decompressing the file, so each cell has the checksums
of its whole stripe.

## Smallest fragment

`BenchmarkSchemesBySize` in `internal/service/content`, on an 8-core VM with loopback TLS, one run. Each cell has disk
blocks per byte, and the p99 in ms of a read from the page cache. Seeks are counted from the layout; no hard disk was measured.

| Size | 3 replicas | RS(2,2) | RS(4,2) | RS(16,4) |
|---|---|---|---|---|
| 16 KiB | 3.74, 1.1 | 3.00, 1.5 | 3.00, 1.2 | 5.00, 2.1 |
| 64 KiB | 3.00, 1.7 | 2.25, 1.4 | 1.88, 1.5 | 2.50, 2.0 |
| 128 KiB | 3.00, 1.4 | **2.13, 1.5** | 1.69, 2.3 | 1.88, 2.5 |
| 256 KiB | 3.00, 1.9 | 2.06, 2.2 | **1.59, 2.4** | 1.56, 3.3 |
| 1 MiB | 3.00, 6.8 | 2.02, 7.9 | 1.52, 7.9 | **1.33, 5.5** |
| Data seeks per read | 1 | 2 | 4 | 16 |
| Time to create at 128 KiB, in ms | 1.8 | 8.7 | 10.5 | 13.4 |

The 3.74 includes the zeros that extend each log segment. Latency was expected to decide, and did not. A fragment of 64 KiB
loses 6% to its last disk block, and one of 16 KiB 25%. Coding a 64 KiB file would save 48 to 72 KiB, for over three times the work and
four to six inodes. Files under 128 KiB hold 0.3% of the corpus. The minimum is 64 KiB.

## Hazards

| Hazard | Response |
|---|---|
| Verifying 1 TiB takes an hour or more, and a pending blob is fenced within minutes. | The encoder pins the sealed fragments, and after a slow verification seals their files again under new IDs. |
| A pin is a connection, and 5,000 stalled reads would need 80,000. | Fragments are pinned by leases. |
| A hedge ran at most two surplus attempts, so four silent hosts would stop a read. | It runs up to m. |
| An independent check exchanged the files of fragments. Readers refused them, but each host found its file intact, so nothing was repaired. | The blob ID includes part of the digest, and a host checks that when it opens the file. |
| Reads assumed one fragment for each node. A review found that a node which takes over a disk can have two. | Each fragment gets its own attempt. |

## Healthy reads

Between processes, a coded read has 0.80 to 0.88 of the rate of the previous release's replicas, and this version's replicas
have 1.0. Within one process, `BenchmarkReadByScheme` gives 1,964 MB/s for RS(16,4) and 1,747 for replicas, with
similar profiles. So the format costs little. The likely cause is that each block takes two requests and a routing call,
to processes whose connections and buffers are cold. See the later [redesign](coded-reads.md).
