# When to compress

## Problem

Build outputs shrink to half, and large saves were bound by the disk. But compression costs 5 to 7 ms of CPU for each
MiB, more than all the rest of a save. Without a declared hash, a duplicate is recognized only at its last byte, and 70%
of uploads are duplicates.

## Options

Commit 2b4686f adds the alternatives, and fe9d596 removes them.

| Design | A new upload | An upload that may be a duplicate |
|---|---|---|
| After | Raw; each replica compresses its own copy after the acknowledgement | The same |
| Inline | Compressed as it arrives | The same |
| **Spool** (kept) | Compressed as it arrives | Waits in the local page cache from its first compressible block on |
| Spool all | The same | Waits there from its first block on |

Holding the body in memory was not built: eight 32 MiB uploads exceed a node's optional memory.

Four nodes, eight clients and 32 MiB files. On a 32-core VM, three alternating runs:

| | Released | After | Spool | Spool all |
|---|---|---|---|---|
| New corpus files, native, MB/s | 1,260; 1,045; 847 | 1,355; 1,140; 869 | 1,585; 1,337; 1,336 | |
| The same through S3 | 1,289; 970; 831 | | 1,407; 1,184; 1,114 | 1,390; 1,145; 1,058 |
| New random files, S3 | 1,162; 1,143; timed out with its batch | | 1,213; 1,121; 1,002 | 1,082; 966; 879 |
| S3, 70% duplicates: p50 of a duplicate, ms | 56; 61; 62 | | 72; 72; 72 | 87; 89; 106 |

On an 8-core VM, one run:

| | Released | After | Inline | Spool | Spool all |
|---|---|---|---|---|---|
| New corpus files, native, MB/s | 1,185 | 961 | | 653 | |
| The same through S3 | 931 | 851 | 621 | 605 | 638 |
| New random files, S3 | 641 | 470 | 549 | 413 | 889 |
| S3, 70% duplicates: p50 of a duplicate, ms | 169 | 205 | 307 | 198 | 150 |

"After" wins where cores are scarce, but only postpones the work, does it on both hosts, and writes three bytes to disk
for each one that the others write. The user's hosts are nearly idle, and with enough cores it loses every run. "Inline"
makes duplicates 50% slower. With the spool they are as fast as with no compression at all. Both are about 18% slower
than the release, which computed no MD5; we did not isolate that cause.

The 8-core run suggested spooling everything. All three runs on 32 cores contradicted it, and it would also keep the
transfer to the second host from overlapping the upload.

**A wrong guess.** We expected half the bytes to give twice the rate. The disk took 2.3 GB/s of random files but only
1.3 GB/s of corpus frames, with 14 of 32 cores busy, so neither was saturated. Shorter writes are not the cause: direct
writes of 480 KiB and of 1 MiB both reached 2.0 to 2.4 GB/s, with or without `fallocate`. Eight clients are probably bound by
latency, since each hashes, uploads and waits for the fsyncs in turn. We did not confirm that on 32 cores.

## Small saves

A small body is compressed after its lookup has missed. One client saving new 512 KiB corpus files on the 8-core VM
had a p50 of 14.1, 8.6 and 10.2 ms, against 6.7, 7.3 and 7.6 with "after". At 16 KiB there was no difference. Bodies above
128 KiB are therefore split into frames that are compressed in parallel.

In a later, noisier series that lowered the p50 from 13.2, 10.7 and 12.5 ms to 12.2, 9.5 and 10.3. Random files took
10.4, 8.8 and 9.0, so compression still adds about 1 ms at this size.

## Level

The corpus in 1 MiB blocks, on one core of a busy 2-core VM:

| Level | Ratio | Executables; objects; tars, MB per CPU-second | Random bytes |
|---|---|---|---|
| **Fastest** (kept) | 2.05 | 142; 229; 201 | 6,388 |
| Fastest, with entropy coding of all literals | 2.06 | 143; 230; 199 | 1,760 |
| Default | 2.11 | 93; 151; 106 | 3,787 |
| Better | 2.14 | 41; 66; 59 | 1,066 |

Decoding each new frame once adds about a fifth to the encoder's time. It stays, because the frame is made after the hash
and becomes every replica.

## Incompressible blocks

At 0.16 ms for each random MiB, the encoder seemed to need no screening. In a real upload it took 0.5 ms, a tenth of
the servers' CPU. A test of byte frequencies in a few windows lost nothing on the corpus, but would miss repeats of
random bytes, such as one archive twice in a tar file. A second test looks for those. Both together take 0.08 ms.

## Format

A stored block that is shorter than its content is compressed, so blocks need no flag. Padding each frame for direct I/O
would have cost 2 KiB a block; the writer copies it behind the previous block's unaligned tail instead.

Background compression keeps the blob ID. A new blob through repair would have needed less code, but a copy over the
network and an index command for every blob of a cluster.

## Against the first release

The corpus took 0.976 bytes of disk per distinct byte on four nodes, against 2.0 with ad0dd7d. After an upgrade from
format 1, it had the same size within 11 s. On the 32-core VM, the release saved new random 32 MiB files at 1,146
(1,073–1,327) MB/s through the native API.

On the 8-core VM, with one figure for each run.

| Measure | Released servers | Current | Goal |
|---|---|---|---|
| `stream-save`: one new incompressible 4 GiB file, MB/s | 499, with the released client | **786; 747** | 800 |
| `stream-read --size 1GiB --corpus DIR`, MB/s | 1,086; 1,079; 862 | 1,141; 1,218; 1,016 | |
| `read --corpus DIR`: 16 KiB files, reads/s | 21,247; 15,683; 14,407 | 15,314; 17,603; 15,284 | |
| `mixed --size 512KiB --rate 100 --corpus DIR`: p99 of new saves, ms | 16.4; 22.7; 17.9 | 16.3; 14.8; 16.3 | No slower |

The 4 GiB file is bound by the one disk that takes both replicas. On the 32-core VM it reached 430, 628 and 630 MB/s.
