# Buffered or direct I/O for large blobs

Without a declared hash, a large upload is known to be a duplicate only at its end, and 70% are. In
the page cache a duplicate costs no disk write. But dirty pages that are flushed at once delay the
fsyncs of small saves.

## Options

`BenchmarkLargeBlobDesigns` (added in ba7face, removed in 9230064): four clients write twenty 32 MiB
files without hashing, while a fifth puts 16 KiB blobs. *Paced* flushes 2 MiB at a time before its
fsync. Ranges of three alternating runs, each after a 6 s pause, on a busy 2-core VM.

| | Buffered | Buffered, paced | Direct |
|---|---|---|---|
| New: MB/s | 344–541 | 343–464 | 1,323–2,336 |
| New: CPU ms per file | 108–115 | 92–120 | 8–11 |
| New: p99 of small puts in ms | 26–66 | 30–33 | 12–14 |
| 70% duplicates: MB/s | 1,304–2,030 | 834–2,136 | 1,119–1,692 |

**A wrong first reading.** Run back to back, paced reached 473–654 MB/s and unpaced 2,433–2,996, so
pacing seemed to cost a factor of five. It was the order. Whichever buffered design runs first spends
about 100 ms of CPU per file, and the next one, which reuses the pages just freed, 10–14 ms. The VM
appears to return free memory to its host, so that each new page faults there. A physical host should
behave like the warm case, in which direct I/O (1,895–2,871 MB/s) was no faster on new files, and
much slower on duplicates (1,781–3,002 against 4,470–5,673).

Pacing lowered the small p99 in nine of ten pairs on new files, typically by a third.

## Choice: both

The first 64 MiB of an upload are buffered, and flushed with pacing only if it is sealed. Later
blocks, and all repair copies, are written directly (7ccecc9). `BenchmarkSaveAndRead` with 1 GiB, two
replicas on one disk, loopback TLS, at a load average of 5 to 11:

| | Buffered, paced | Both |
|---|---|---|
| Save in s | 14.8, 17.2, 25.4 | 5.5, 10.0, 10.5 |
| First read in s | 1.2, 1.6, 2.2 | 3.5, 8.7, 4.6 |
| Kernel CPU in s, for the save and two reads | 11.7, 10.2, 11.3 | 5.1, 5.5, 5.9 |

The cost is that the first read of a long file comes from the disk. Builds wait for saves, so saves
take priority. An upload whose declared hash has missed the index is written directly from its first
block; see [bulk-interference.md](bulk-interference.md).

## Predicting new content

New 32 MiB files through S3 reached 1,204 MB/s in one benchmark and 628 to 681 in another, and we blamed the MD5. A
profile of a run at 627 MB/s shows 9% in the MD5, and 51% in the kernel's first touch of new page cache: the cold case
above. The disk also idles while a body arrives, and the CPU while it is flushed. The p99 of 1 s did not recur; it was 522 ms.

A node now writes an upload directly if its last two large uploads were new. Commit 3a47356 has the switch. Three
alternating runs of 48 files through S3, on an 8-core VM:

| | Always buffered | Predicted |
|---|---|---|
| New: MB/s | 429; 603; 586 | 865; 857; 841 |
| New: CPU ms per file | 524; 376; 360 | 238; 248; 254 |
| 70% duplicates, after those: MB/s | 812; 813; 804 | 1,010; 1,071; 985 |

With 70% duplicates in random order, 9% of them are written to the disk and then discarded.
