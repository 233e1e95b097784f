# A measured roofline

## Problem

The manual computed a roofline of 0.93 ms for a new save, from the best fsync and the best round trip, each measured alone. A save took
3.15 ms. Nothing showed whether the rest was our code or the machine, and the goals for rates had no roofline at all.

## The skeleton

`cmd/skeleton` was added in f3e7088 and removed in b842fc0; the runs used the parent of that commit. It replaces `dedupvol serve` in
`scripts/compare.sh`, so it has the same four processes, client and checks.

| It does | It omits |
|---|---|
| `net/http`, SHA-256 and a JSON response | Authentication, admission, metrics and compression |
| Every round trip of a save and a read, over TLS, with batched writes | Timeouts, retries, hedges and a goroutine for each call |
| A log entry synced on two of three nodes, and a blob synced on two | Raft, elections and recovery |
| Links, entries and refs, in maps | Pebble, the results of commands and all secondary rows |

Its files are filled beforehand and written directly, which a real store cannot do for blobs without writing them twice. It is therefore
optimistic. It is no proof of a limit either: another HTTP server or language could do better.

The computed roofline was wrong by a factor of two: the skeleton needs 2.05 ms for a new file and 1.16 ms for a duplicate. In a trace of
dedupvol on an 8-core VM, a log write and its fsync take 0.3 to 0.55 ms instead of 0.14, because all nodes use one disk at the same moment.
The load generator takes another 0.3 ms between a response and the next request. Of the 2.0 ms between the old roofline and a new save,
the machine and Go thus explain 1.1 ms. Of the 0.87 ms of CPU for a save, they explain 0.36.

## Every run

Commit 807152f, on two 32-core VMs. Every run called `scripts/compare.sh` with `ROUNDS=1`, so with seed 1. Closed loops used `--heap 200MiB`.
`serial` made 600 saves, the 512 clients 60,000, and `read` 60,000 reads. `headline` had `--count 4 --rate 1400`. It and HTTPS had new clusters on the
second VM, and the other rows shared one on the first. Semicolons separate rounds.

On the first VM, the processors waited for their host for 169; 8; 1 s during the runs of 807152f and ad0dd7d, and for 4; 2; 1 s during the others.
On the second, they never waited over 15 s. The first round is therefore not comparable, and the medians understate both builds.

| Measure | ec26d1a | ad0dd7d | 807152f | Skeleton |
|---|---|---|---|---|
| `headline`, new files; saves/s | | 495; 700; 495 | 495; 495; 495 | 1,177; 1,177; 1,177 |
| `headline`, duplicates; saves/s | | 700; 700; 700 | 495; 495; 495 | 1,177; 1,177; 1,177 |
| `cron`; p99 in ms | | 465; 373; 352 | 609; 323; 356 | 87; 118; 54 |
| `cron` over HTTPS; p99 in ms | | 705; 645; 659 | 578; 627; 655 | 419; 436; 413 |
| One client, duplicate; p50 in ms | 3.07; 2.90; 2.57 | 3.41; 2.73; 2.65 | 1.90; 1.82; 1.53 | 1.27; 1.15; 1.16 |
| One client, new; p50 in ms | 4.08; 3.89; 3.54 | 4.50; 3.69; 3.57 | 3.56; 3.91; 2.81 | 2.17; 1.96; 2.05 |
| 64 clients, new; saves/s | 5,869; 6,142; 6,591 | 5,095; 6,861; 7,018 | 6,082; 6,320; 7,887 | 13,553; 14,326; 14,592 |
| 64 clients, 70% duplicates; saves/s | 8,231; 8,066; 8,382 | 6,361; 8,982; 9,052 | 4,720; 10,648; 11,556 | 20,130; 20,624; 21,347 |
| the same over HTTPS | | 8,475; 8,610; 8,877 | 11,204; 11,476; 10,753 | 20,237; 20,090; 21,059 |
| 512 clients, 70% duplicates; saves/s | 19,546; 20,359; 20,296 | 16,360; 20,930; 21,379 | 12,813; 21,698; 22,935 | 44,185; 41,193; 45,336 |
| the same; CPU of all nodes per save in ms | | 1.09; 1.01; 0.95 | 1.19; 0.93; 0.89 | 0.36; 0.39; 0.36 |
| the same; `write_bytes` per save in kB | | 51.6; 68.8; 63.1 | 23.9; 23.3; 23.5 | 11.1; 11.1; 11.1 |
| the same; device writes per save in kB | | 26.8; 28.9; 27.8 | 24.4; 24.1; 24.2 | 11.2; 11.2; 11.3 |
| Zipf reads; reads/s | 29,190; 29,428; 29,228 | 25,999; 30,179; 30,915 | 29,930; 32,650; 34,782 | 43,020; 41,666; 43,574 |
| the same; p99 in ms | 5.2; 5.1; 5.0 | 7.1; 5.2; 5.1 | 7.9; 7.8; 5.5 | 4.1; 4.1; 4.1 |
| the same; CPU of all nodes per read in ms | | 0.49; 0.51; 0.40 | 0.46; 0.44; 0.42 | 0.28; 0.28; 0.28 |
| `headline` at 495/s; p99 of new saves | | 24; none; 20 | 24; 26; 28 | |
| at 700/s; p99 of duplicates | | 40; 27; 47 | 120; 56; 57 | 7; 7; 14 |
| at 700/s; p99 of new saves | | 57; 38; 58 | 128; 71; 63 | 12; 12; 20 |
| at 1,400/s; p99 of new saves | | 447; 334; 461 | 351; 317; 581 | 251; 271; 286 |

Because of that round, the release and 58cac07 ran once more on a third VM, which waited for 11; 2; 4 s. The manual uses these runs.

| Measure | ad0dd7d | 58cac07 |
|---|---|---|
| `cron`; p99 in ms | 400; 331; 416 | 340; 309; 361 |
| One client, duplicate; p50 in ms | 3.13; 2.80; 2.74 | 1.57; 1.61; 1.60 |
| One client, new; p50 in ms | 4.38; 3.85; 3.76 | 2.79; 3.01; 2.97 |
| 64 clients, new; saves/s | 6,433; 7,050; 6,272 | 8,254; 8,032; 7,939 |
| 64 clients, 70% duplicates; saves/s | 8,012; 8,709; 8,357 | 11,582; 11,547; 11,766 |
| 512 clients, 70% duplicates; saves/s | 17,248; 21,491; 20,092 | 23,116; 23,997; 22,476 |
| the same; CPU of all nodes per save in ms | 1.14; 1.00; 1.03 | 0.87; 0.85; 0.87 |
| the same; `write_bytes` per save in kB | 54.8; 66.0; 63.4 | 23.5; 23.5; 23.1 |
| the same; device writes per save in kB | 27.0; 28.9; 28.0 | 24.3; 24.2; 24.0 |
| Zipf reads; reads/s | 30,356; 30,249; 28,857 | 32,937; 33,011; 32,527 |
| Zipf reads; p99 in ms | 5.2; 5.0; 6.4 | 7.4; 7.5; 8.4 |
| the same; CPU of all nodes per read in ms | 0.51; 0.49; 0.52 | 0.42; 0.43; 0.43 |

[Removing cost by kind](cost-by-kind.md) gained less here than on 8 cores: 4c4bd64 took 0.90 ms for a save and 0.44 ms for a read, on another VM.

On the second VM, SeaweedFS made 3,000 small saves and MinIO 2,000, and both made 30,000 reads. Large workloads had 64 files, or 32 for
SeaweedFS, and `mixed` ran for 5 s. Garage made 500 saves with 70% duplicates, at 285; 277; 278 a second and a p99 of 444; 409; 382 ms.

| Workload | Native | S3 | SeaweedFS, synced | MinIO, one process |
|---|---|---|---|---|
| New, 64 clients; saves/s | 7,470; 7,907; 7,599 | 7,176; 7,689; 7,482 | 1,845; 2,023; 1,840 | 1,019; 979; 975 |
| 70% duplicates; saves/s | 10,746; 11,261; 10,821 | 9,306; 11,392; 11,391 | 1,912; 2,118; 1,915 | 1,074; 1,000; 977 |
| the same; p99 in ms | 14.6; 13.9; 13.7 | 18.5; 14.1; 13.0 | 80; 70; 68 | 97; 109; 109 |
| Zipf reads; reads/s | 31,979; 33,107; 33,284 | 30,790; 34,273; 34,874 | 15,956; 16,389; 16,872 | 21,231; 24,476; 20,285 |
| the same; p99 in ms | 7.8; 6.8; 5.6 | 7.4; 6.7; 6.8 | 9.9; 9.1; 9.3 | 10.9; 9.4; 11.3 |
| `mixed --rate 500`; p99 of new saves in ms | 124; 89; 129 | 178; 64; 61 | 1,799; 1,226; 1,204 | |
| the same; p99 of duplicates in ms | 92; 52; 88 | 139; 43; 46 | 1,819; 1,237; 1,269 | |
| New 32 MiB files; MB/s | 1,217; 1,254; 1,018 | 1,279; 1,417; 1,297 | 729; 668; 632 | 973; 886; 789 |
| 32 MiB, 70% duplicates; MB/s | 4,531; 4,063; 3,897 | 1,859; 2,265; 2,197 | 916; 851; 821 | 1,055; 864; 993 |

The remaining rows ran on an 8-core VM, with a quarter of the earlier bulk rate. MinIO read the 4 GiB at 601; 436; 423 MB/s.

| Measure | Native | S3 |
|---|---|---|
| `mixed --rate 100`; p99 of new saves in ms | 28; 25; 49 | 35; 27; 16 |
| the same with `--bulk-rate 110MB` | 35; 40; 35 | 74; 66; 29 |
| `mixed --rate 100`; p99 of duplicates in ms | 21; 13; 34 | 23; 17; 12 |
| the same with `--bulk-rate 110MB` | 33; 19; 22 | 48; 48; 18 |
| One 4 GiB read; MB/s | 778; 712; 757 | 1,011; 846; 917 |
| A duplicate of 1 KiB with a known hash; p50 in ms | 1.9; 2.6; 1.6 | |
| the same with 4 GiB | 2.3; 2.7; 2.6 | |

| Operation | Seconds |
|---|---|
| `put -r` of the Go toolchain (15,036 files), new | 2.31; 2.10; 1.94 |
| the same, duplicate | 0.90; 1.01; 0.91 |
| `get -r` of it, with an fsync for each file | 3.63; 5.11; 5.63 |
| `cp -r` | 0.75; 0.70; 0.68 |
| `ls -r` | 0.17; 0.20; 0.21 |
| `rm -r` | 0.33; 0.36; 0.37 |
| `aws s3 cp` of 512 MiB, multipart, new | 4.38; 3.77; 3.09 |
| the same, duplicate | 1.97; 1.90; 1.38 |
| the same, download | 3.08; 4.15; 2.13 |
| `crane push` of one 512 MiB layer, new | 1.36; 1.34; 1.31 |
| the same, duplicate | 0.43; 0.47; 0.44 |
| `crane pull` of it | 2.65; 2.61; 3.26 |
