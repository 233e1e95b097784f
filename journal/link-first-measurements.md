# Measurements of link-first saves

Two comparisons with the release, ad0dd7d, each on its own 32-core AMD EPYC VM. Every run called
`scripts/compare.sh` with `ROUNDS=1`, so with seed 1, and the newer commit's load generator. The release ran first
in each of three rounds. "vCPU wait" is how long the VM's CPUs waited for the host. No request failed.

## 61651b7 against the release

The first seven workloads shared one cluster, in this order. S3, HTTPS and `headline` each had a new one.
Semicolons separate rounds.

| Workload | Values | ad0dd7d | 61651b7 |
|---|---|---|---|
| | vCPU wait, s | 33.0; 8.0; 5.0 | 2.9; 10.1; 4.6 |
| `serial`, duplicate | p50, p99 ms | 3.23 4.46; 2.80 3.83; 2.90 3.85 | 2.18 3.03; 2.12 3.06; 2.07 2.98 |
| `serial`, new | p50, p99 ms | 4.73 7.71; 3.80 5.03; 4.00 5.44 | 3.35 5.14; 3.12 4.84; 3.23 4.95 |
| `small-new` | saves/s, p99 | 5,074 28.4; 6,877 16.9; 6,220 18.2 | 7,360 20.2; 7,646 17.3; 7,419 18.3 |
| `small-duplicate` | saves/s, p99 | 6,905 20.5; 8,569 14.1; 8,198 15.4 | 10,330 14.5; 10,258 14.2; 9,973 14.0 |
| | CPU ms, `write_bytes` kB, device kB | 1.92 150 33.8; 1.89 159 39.2; 1.82 162 37.9 | 1.46 27.9 30.3; 1.50 28.5 30.9; 1.49 28.3 30.6 |
| with `--clients 512 --count 60000` | saves/s, p99 | 16,833 58.7; 19,695 52.9; 21,465 46.2 | 21,564 49.6; 21,118 45.6; 22,286 45.4 |
| | CPU ms, `write_bytes` kB, device kB | 1.14 56.8 26.8; 1.08 63.5 28.7; 1.03 67.4 30.1 | 0.95 23.6 24.4; 0.93 22.8 23.5; 0.91 23.4 24.1 |
| `read` | reads/s, p99 | 22,310 7.21; 29,202 5.93; 29,270 5.20 | 28,079 5.95; 29,456 5.50; 29,484 5.62 |
| `cron` | p99, start lag p99 | 676 76; 420 37; 361 30 | 358 17; 323 10; 379 33 |
| `large-new --count 64` | MB/s, p99 | 1,093 304; 1,019 328; 919 388 | 1,133 291; 1,126 295; 998 334 |
| S3 `small-duplicate` | saves/s, p99 | 8,309 15.1; 8,236 14.5; 8,477 14.6 | 10,804 14.1; 10,508 15.3; 11,042 13.8 |
| HTTPS `small-duplicate` | saves/s, p99 | 8,663 14.9; 8,175 14.9; 8,452 14.6 | 9,963 16.2; 8,915 15.9; 10,925 13.1 |
| HTTPS `cron` | p99, start lag p99 | 723 117; 717 137; 666 79 | 625 82; 641 126; 571 106 |
| `headline --count 5 --rate 2000`, trial at 2,000/s | p99 of new, duplicate, start lag | 804 737 266; 548 512 167; 574 573 142 | 831 759 344; 664 610 242; 554 497 269 |
| at 1,000/s | the same | 166 141 31; 109 98 12; 113 106 24 | 118 115 12; 127 123 33; 86 79 18 |
| at 500/s | the same | 32 27 1; 31 16 2; 43 33 1 | 35 24 3; 54 46 2; 23 19 2 |
| fourth trial | rate, p99 of new, duplicate | 707 92 76; 707 72 62; 707 77 68 | 707 80 61; 250 16 10; 707 49 43 |
| fifth trial | the same | 595 42 28; 595 58 39; 595 42 34 | 595 34 25; 354 37 18; 841 120 97 |

The headline did not move, and was not profiled. At 512 clients `write_bytes` fell by 63% and device writes by
16%, so `write_bytes` overstated the cost of the release.

## 998a966, the release and other stores

The host was overloaded in the first three runs, which reached their timeout before they measured another store.
The manual therefore uses the last three. The timeout also interrupted both MinIO runs, after their last workload.
Other stores made 5,000 small saves, and dedupvol 20,000. A cell has the rate and the p99 in ms.

| Run | vCPU wait, s | System | `small-new` | `small-duplicate` | `read --count 60000` | `large-new --count 64`, MB/s | `stream-save`, MB/s |
|---|---|---|---|---|---|---|---|
| 1 | 452 | ad0dd7d, S3 | 1,685 101 | 1,870 90.4 | 9,095 22.0 | 581 617 | timeout |
| 2 | 511 | S3 | 2,863 45.7 | 2,288 70.9 | 9,086 19.6 | 621 962 | 312 |
| | | native | 3,816 36.2 | 4,296 39.4 | timeout | | |
| 3 | 180 | ad0dd7d, S3 | 3,408 33.4 | 3,303 40.5 | 11,821 12.9 | 952 334 | 284 |
| 4 | 0.8 | S3 | 7,827 18.4 | 11,152 13.5 | 29,378 5.67 | 681 1,298 | 427 |
| | | native | 8,003 16.9 | 10,261 14.9 | 29,804 5.28 | | |
| | | minio-single | 1,227 88.5 | 1,077 93.7 | 23,998 9.44 | 1,260 243 | 470 |
| 5 | 1.6 | ad0dd7d, S3 | 6,565 16.9 | 9,120 12.9 | 30,634 5.06 | 1,223 288 | 431 |
| | | seaweedfs-sync | 1,975 72.1 | 2,006 73.9 | 16,096 10.2 | | |
| 6 | 1.6 | S3 | 7,493 17.8 | 10,517 13.7 | 28,984 5.64 | 628 1,000 | 339 |
| | | native | 7,945 16.7 | 10,315 13.5 | 30,443 5.10 | | |
| | | minio-single | 940 116 | 917 116 | 23,002 9.92 | 1,156 250 | 349 |

`large-new` through S3 regressed in its tail: runs 4 and 6 had a p50 of 221 and 251 ms, against 221 in run 5.
Node CPU per file was 251 and 271 ms against 162, and for `stream-save` 25 s against 17. The cause of the tail was
not isolated. Uploads now [compute an MD5](s3-etag.md).

## 7bdcdc4, `large-new` through S3 on an empty store

`SYSTEMS=s3 scripts/compare.sh large-new` (96 files), in alternating runs on a 32-core VM, with at most 0.51 s of vCPU wait.

| Server | MB/s | p99, ms | Node CPU per file, ms |
|---|---|---|---|
| ad0dd7d | 894; 1,387; 1,396; 1,316 | 416; 269; 239; 342 | 434; 161; 162; 163 |
| 7bdcdc4 | 1,258; 1,221; 1,186; 1,113 | 263; 267; 305; 329 | 236; 236; 236; 239 |

The median rate is 11% lower, and the tail of 1 s is absent. Either it needs the preceding workloads or a commit after
998a966 removed it; the sequence was not repeated.

A wrong guess for the CPU cost was the listener's socket options (fe3cc61). Runs took 14.3, 11.2 and 10.9 s with them
and 11.0, 11.4 and 11.0 s without, at 527, 238 and 230 against 236, 240 and 233 ms of CPU per file.
