# The cost of a multipart upload

## Problem

`aws s3 cp` sends a file of 8 MiB or more in parts. Each part is coded and stored. The completion then reads all parts, hashes the whole with SHA-256 and MD5, and codes it again.
That took 20 to 24 ms of CPU for a MB, against 7 for one stream and MinIO's 5. A duplicate still stored all its parts, because those of the first upload had been reclaimed.
The registry's uploads in several chunks end with the same concatenation, and took 18 ms. Docker's single chunk does not.

A profile of 8 concurrent uploads of 100 MB on four cores has 20.8 ms for a MB:

| ms | Spent on |
|---|---|
| 6.1 | System calls, of which 2.3 write fragments and spools |
| 3.0 | MD5, of each part and of the whole |
| 2.5 | AES-GCM, for two coded uploads and one read |
| 1.9 | SHA-256, three times |
| 1.5 | Copies |
| 5.8 | Checksums, parity, the scheduler and the rest |

No step dominates: the cost is that of two saves and a read.

## Kept designs

`scripts/measure-large-saves.sh` ran three times in turn, with 12 nodes on four cores of a busy machine, and one client with three files of 100 MB. Each row adds one change to the row above. CPU
times vary by about 3 ms there.

| CPU ms for a MB | Random bytes | Executables | Registry, chunks of 8 MiB |
|---|---|---|---|
| Before | 20.9; 18.1; 18.3 | 28.2; 27.5; 26.7 | 18.4; 18.8; 17.5 |
| Open the next part while one is read | 23.4; 21.5; 20.6 | 32.3; 31.2; 29.3 | 19.6; 19.4; 18.1 |
| Code the whole at once after its alias has missed, without a spool | 19.1; 24.5; 19.6 | 28.8; 31.4; 25.2 | 18.5; 19.4; 18.6 |
| Reuse the parts' zstd frames (second column); no MD5 in the registry (third) | 22.5; 20.0; 19.7 | **26.6; 24.5; 22.0** | **17.2; 18.3; 14.2** |

| Seconds of the last request | Random bytes | Executables | Registry |
|---|---|---|---|
| Before | 0.68; 0.49; 0.48 | 0.95; 0.77; 0.63 | 0.69; 0.59; 0.54 |
| Open the next part | 0.74; 0.56; 0.46 | 1.01; 0.85; 0.57 | 0.74; 0.52; 0.41 |
| Code at once | 0.56; 0.57; 0.42 | 0.85; 0.59; 0.61 | 0.58; 0.41; 0.53 |
| Frames; no MD5 | 0.63; 0.40; 0.43 | **0.60; 0.36; 0.37** | **0.39; 0.36; 0.29** |

The first change costs CPU time on saturated cores, and the second is what lets the frames be reused. With idle cores, on a quiet 32-core VM with the data in memory, all four together shortened the completion of
900 MB of random bytes from 2.05; 2.10; 2.06 s to 1.67; 1.90; 1.62 s. **Random bytes gain no CPU time,** and eight concurrent clients no rate: 816; 872; 791 MB/s before, and 551; 841; 721 after, in a cluster that
had just stored 30 GB. The first of those runs also paid for the VM's first use of its memory.

### Range parts

70% of the bytes are duplicates, so their parts cost about as much in total as the new uploads. A part that an earlier object includes is now [a reference to its range](../docs/internals/front-ends.md#range-parts).
`repeated multipart 100000000 3 1` ran on the four cores, on a disk:

| A duplicate, with its bodies sent | Before | After |
|---|---|---|
| CPU ms for a MB | 10.7; 10.3; 9.0 | **3.8; 3.4; 3.9** |
| Bytes written for a byte | 1.96; 1.98; 1.99 | **0.73; 0.71; 0.73** |
| MB/s | 174; 226; 221 | **324; 419; 419** |

No blob is sealed. We attribute the remaining writes to spools in the page cache, and to the first parts after a streak of new ones, which are coded as they arrive and then discarded. Without that prediction for parts, a
duplicate took 2.8 and 3.3 ms against 4.6 and 4.0, but a new upload 21.5 and 21.8 against 20.2 and 17.0, so it stays.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The link of a range part | An empty file, and one link to the whole | A link to the whole with an offset would show other bytes to any code that overlooks the offset. |
| A whole without the margin | Store the part. | Its hosts would hash the whole again for each group of parts. So clusters below 8 hosts do not gain. |
| Who may use it | Tokens with `link` | Anyone could otherwise keep another tenant's deleted content stored, with one part of it. |

## Rejected designs

"Try three more ways to shorten a multipart completion" has these, and "Remove the three trials of multipart completions" removes them. One file of 900 MB, on the quiet VM. The first row ran in the cluster with 30 GB, and the trials in new ones.

| Design, alone | MB/s | CPU ms for a MB | Completion, s | Why not |
|---|---|---|---|---|
| As kept | 320; 306; 340 | 26.1; 24.2; 25.6 | 1.67; 1.90; 1.62 | |
| Amazon's ETag, from the parts' MD5s, so no MD5 of the whole | 448; 446; 478 | 23.1; 23.2; 21.6 | 0.95; 0.98; 0.94 | It changes the documented ETag, and the first HeadObject would read the object for its MD5. |
| The receiving node keeps the parts in memory, and reads none | 320; 340; 334 | 22.1; 21.4; 20.4 | 1.66; 1.61; 1.64 | No faster. It needs the whole file in memory, and all requests on one node. |
| That node hashes and codes the whole while the parts arrive | 453; 456; 462 | 28.2; 26.8; 25.7 | 0.79; 0.93; 0.87 | More CPU time, all wasted for a duplicate, an abort, or a completion on another node. It holds memory between requests, and does not know the size that selects the code. |
| MinIO | 1,201; 1,350; 1,107 | 4.4; 4.2; 4.6 | 0.03; 0.02; 0.03 | |

Assembling the final fragments on the parts' hosts was not built. A part of 8 MiB does not end at a stripe, so every cell after the first part would move, and the SHA-256 needs all bytes on one core anyway.

## What stands in the way

- **The rate.** This VM computes MD5 at 667 MB/s and SHA-256 at 1,571, and both are serial. The completion runs at 470 to 560 MB/s. MinIO hashes the parts in parallel and never reads them again.
- **The CPU time and the writes.** Even without the read and without the second MD5, two coded saves remain, at about 8 ms and 1.5 written bytes each. Only a content that consists of other contents would avoid
  the second, which [whole files](whole-files.md) rule out.
