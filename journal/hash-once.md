# One SHA-256 for a save, and short ranges

## Problem

Until it was coded, each new byte was [hashed 4.5 to 5 times](byte-passes.md), at 0.56 ms per MB. A range of 4 KiB moved and hashed its whole block. Coding during the upload also needs a stream that can
be written before the fingerprint is known, but each block's proof had a CRC32C of the fingerprint.

## Fragments

A fragment's own digest only detects accidents, because every read verifies the content. It is now a chain of XXH3-128, at 0.015 ms per MB in the CPU's cache. The chain has the shape of SHA-256's
checkpoints, so the file's layout, the catalog and the messages are unchanged. Its 16 spare bytes hold a tag, and a digest thereby names its own algorithm. One encoding can have fragments of both kinds after a repair.

The checksum is cheap enough for the host to verify each cell as it arrives. SHA-256 was not, so the host used to read the sealed fragment back.

**Replicas keep SHA-256,** also in scrubs. Their hosts store what they receive, so a checksum that they computed would bless a block that was damaged after the coordinator had hashed it. At 8 MB/s, that scrub takes a calculated
0.5% of a core for each disk, and 1.2% with zstd. From four hosts on, replicas hold only small and new files.

## What verifies a range

| Option | Verdict |
|---|---|
| A table of page checksums in each blob | Not built. It covers the stored bytes, so a wrong encoding or a wrong offset in the reader would pass. It also costs a seek on each host. |
| SHA-256 checkpoints every 64 KiB | Not built. The encoder would still need a cheap check of its cells, and so a second table. |
| Frames of 128 KiB, for ranges of compressed blocks | Not built. Every stored byte would pay with its ratio for rare reads. |
| **The host of the block verifies it, and sends the range** | Kept for replicas, compressed blocks and older encodings. It needs no format, but reads and hashes 1 MiB. |
| **A CRC32C of each 32 KiB of content, in the stream's table** | Kept for raw blocks. A read of a range needs that row anyway, and the encoder uses the same checksums to verify its cells. |

The table is written last, when the fingerprint is known, so the proofs moved there too. It has 212 bytes for each MiB, 0.02%. The encoder holds 176 of them until the end: 185 MB for a file of 1 TiB.

Random ranges of 4 KiB through 13 nodes with `rs(8,3)` and a cache of 32 MiB, one run of each build. The figures are the nodes' bytes to their peers and their CPU time, divided by the ranges. The machine was
busy, and both include the cluster's background work, which dominates the rows with 13 ranges.

| File | Ranges | Before, kB | After, kB | CPU before, ms | After |
|---|---|---|---|---|---|
| 300 MB, random | 1,000 | 924 | **36** | 6.7 | 2.2 |
| 251 MB of executables | 1,000 | 365 | **31** | 6.4 | 3.4 |
| 5.3 MB, random | 13 | 1,057 | 41 | | |
| 900 kB, random | 13 | 839 | 93 | | |
| 5.3 MB of an executable | 13 | 445 | 122 | | |

The goal of 130 kB holds for these means, and for every range of a raw block. A compressed block that spans cells still moves all but its largest part: by calculation up to half of its stored size, and more
in the narrow cells of a last stripe.
