# Extents on the disks

With a file for each fragment, a new 5 MB file cost 55 seeks and 75 flushes over 24 nodes, and a cold read 16 seeks. The
goals were 2, 2 and 5. Every start also looked up every file.

## How fragments share a write

Figures are from `dense -duration 10s cost`, for one file, without those of the idle cluster. Each is one run. Those of the
two designs are from an 8-core VM, and include the narrower codes for mid-sized files, which came before them.

| Design | 5 MB: save seeks; flushes | SSD bytes per byte | Cold read seeks | Duplicate seeks | 40 MB: save seeks; flushes | Cold read seeks |
|---|---|---|---|---|---|---|
| 704c5f7, on a 32-core VM | 54.7; 75.2 | 1.86 | 15.8 | 2.7 | 70.4; 79.5 | 33.6 |
| Group commit on the disk, after 1 s | 2.7; 2.3 | 2.53 | 3.9 | 0.4 | 9.2; 6.9 | 15.9 |
| Sealed on the SSD, moved in runs | 1.3; 2.2 | 3.61 | 4.1 | 0.1 | 2.5; 4.3 | 15.5 |

The group commit is in "Seal fragments with a group commit on the disk", and "Remove the group commit on the disk" removes it.
It spares the SSD 30% of its writes. It lost because its batches cannot grow: the seal waits for them, and so do the
encoder and its memory. A run can wait for 30 s, since its blobs are durable already. The [hot tier](hot-tier.md) also needs the
fragments on the SSD.

The runs took 78 s to settle against 41 s, so the subtraction of the idle cluster weighs more: with it included they
took 3.2 seeks and 4.0 flushes, and the group commit 3.6 and 3.6. At 40 MB that is 6.7 and 8.4, against
11.3 and 10.0. An idle disk gets a test write every 15 s.

An earlier run with 40 MB files still had 40 fragments on the SSDs after 3 minutes. Its cause was not found. The run in
the table, on a later commit, settled in 89 s.

## Detecting an old extent

A generation for each disk would reveal an old copy of the disk but not of one extent, and would rescan all of them. Instead
every change lengthens the file, an erasure by one byte, and the catalog has the length. One `stat` of an open file then
covers a missing, truncated, older and newer extent. Numbers are random and no process appends to another's extent, so
a position means one blob.

## Probes

`BenchmarkCheckPresences` on a busy 2-core VM, three runs, for each blob:

| Design | Time in µs |
|---|---|
| A cache of 8,192 rows and a `stat` by path, for one hot key | 8.3 to 14.7 |
| No cache, 20,000 keys, one at a time | 7.5 to 8.4 |
| No cache, batches of 100 with one `stat` for each file | 1.3 to 1.6 |

The system call was the cost, so the cache is gone. Segments are not kept open: an `fstat` would still be one call for each
file, and would not notice a directory that was moved away.

## Fragments of small content

They stay on the SSD, and were at first left as files. A start would then still have visited each, so they are records in
the segments.

## What the tests found

- A file of over an eighth of an extent moved to a disk, shrank there by compression, and was never packed: 13 of 1,200 seeds.
- A rescan did not sync the directory, so a power cut could undo the replacement of an extent after its rescan.
- The simulation did not catch three mutations in 500 seeds with disks: an erasure that keeps the length, an ignored length,
  and unerased gaps after a rescan. Package tests cover these rules.
