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

## 4c4bd64, the release, the baseline and other stores

Each API had a new cluster, with the workloads in the order of the rows, and `headline` another. `serial` made 600
saves, `read` 60,000 reads and `large-new` 64 files; the peers made 3,000 (MinIO) or 5,000 small saves. Closed loops
used `--heap 200MiB`. A cell has the rate and the p99 in ms unless stated.

The host was busy in rounds 2 and 3: the vCPU wait was 4; 293; 173 s for 4c4bd64, and 11; 295; 249 s for all others
together. In those rounds, the p99 of `large-new` rose to between 0.7 and 0.9 s on every system, MinIO included.

| Workload | 4c4bd64 | ad0dd7d | ec26d1a |
|---|---|---|---|
| `serial`, p50 of duplicates and new files | 1.24 2.75; 2.61 4.86; 2.35 4.51 | 2.31 3.25; 2.77 3.90; 4.11 5.94 | 2.79 3.77; 2.64 3.47; 2.91 3.88 |
| `small-new` | 7,976 17.5; 2,993 44.2; 4,763 38.5 | 5,382 24.0; 6,786 17.3; 2,859 44.1 | 6,243 20.1; 6,111 21.0; 5,601 21.3 |
| `small-duplicate` | 11,429 15.7; 9,138 18.5; 9,818 15.7 | 7,835 18.3; 8,551 14.7; 6,211 21.5 | 8,006 14.4; 8,087 14.0; 4,914 27.2 |
| with `--clients 512 --count 60000` | 22,556 47.1; 16,722 68.4; 20,789 51.1 | 17,772 55.7; 19,018 53.2; 18,300 56.3 | 19,326 50.9; 18,495 53.6; 19,690 48.9 |
| `read` | 34,881 6.78; 16,342 14.4; 26,348 7.01 | 28,041 6.01; 27,777 5.61; 13,449 12.4 | 29,981 5.02; 26,828 5.56; 26,511 6.31 |
| `cron`, p99 | 343; 663; 435 | 529; 394; 441 | |
| `large-new`, MB/s | 1,078 313; 680 912; 709 852 | 1,108 302; 1,062 317; 732 750 | |
| S3 `small-new` | 7,521 20.2; 4,252 41.3; 4,454 30.8 | 6,678 16.0; 6,756 17.3; 3,465 32.7 | |
| S3 `small-duplicate` | 10,841 14.9; 7,461 24.4; 9,350 17.6 | 8,396 14.3; 8,316 14.1; 7,452 16.3 | |
| S3 `read` | 33,190 7.71; 28,768 8.61; 28,249 7.16 | 29,585 5.19; 29,390 5.40; 22,875 7.31 | |
| S3 `large-new`, MB/s | 1,319 277; 733 757; 681 853 | 1,303 238; 1,159 267; 760 784 | |
| HTTPS `small-duplicate` | 11,706 13.6; 5,974 27.1; 4,709 39.8 | 8,257 14.5; 8,873 15.2; 4,945 24.8 | |
| HTTPS `cron`, p99 | 724; 625; 655 | 728; 645; 717 | |
| `headline --count 6 --rate 1400`, new and duplicates | 700 700; 495 589; 495 495 | 589 642; 495 700; 247 700 | |
| its trial at 1,400/s, p99 of new saves | 832; 953; 732 | 655; 638; 649 | |

Far beyond the headline rate, the newer commit was thus slower in all three rounds. The cause was not found.

| Workload | minio-single | seaweedfs-sync |
|---|---|---|
| `small-new` | 1,101 93.2; 1,064 130; 902 120 | 1,942 74.2; 533 269; 1,424 93.5 |
| `small-duplicate` | 1,116 91.0; 1,120 91.8; 934 114 | 1,959 76.9; 1,042 203; 1,633 102 |
| `read` | 22,580 9.58; 22,228 9.98; 21,033 10.7 | 15,411 10.7; 9,637 18.5; 13,151 12.5 |
| `large-new`, MB/s | 1,022 343; 1,173 275; 754 680 | |

Because of the busy host, the main rows were run once more, on another VM. The manual's table of goals uses these.

| Workload | 4c4bd64 | ad0dd7d |
|---|---|---|
| vCPU wait, s | 4.8; 2.3; 2.1 | 1.5; 9.6; 1.1 |
| `serial`, p50 of duplicates and new files | 1.38 3.15; 1.80 3.42; 1.57 2.87 | 2.33 3.23; 3.40 4.65; 2.51 3.47 |
| `small-new` | 7,611 20.2; 7,472 18.3; 7,705 17.9 | 5,912 22.1; 6,369 16.9; 6,849 16.4 |
| `small-duplicate` | 11,071 14.4; 10,899 14.6; 11,130 14.3 | 7,983 17.7; 7,714 15.3; 9,088 13.4 |
| with `--clients 512 --count 60000` | 22,920 43.5; 21,584 48.5; 23,527 47.6 | 18,488 55.9; 18,901 51.7; 20,901 47.9 |
| its CPU ms, `write_bytes` kB, device kB | 0.90 24.5 25.3; 0.94 24.4 25.2; 0.87 23.5 24.1 | 1.11 65.9 27.9; 1.08 64.6 29.1; 0.97 66.7 28.5 |
| `read` | 33,163 5.71; 33,468 7.23; 34,376 6.90 | 28,001 6.15; 28,895 5.43; 30,687 5.38 |
| `cron`, p99 | 344; 401; 352 | 457; 433; 368 |
| S3 `large-new` on an empty store: MB/s, p99, CPU ms | 1,277 293 215; 1,119 366 226; 1,219 372 221 | 1,335 265 186; 1,196 292 167; 1,169 326 207 |
| `headline --count 4 --rate 500`, new and duplicates | 707 707; 707 707; 707 707 | 595 707; 595 595; 707 707 |
| its trial at 707/s, p99 of new saves | 45.6; 35.0; 47.2 | 54.2; 79.5; 42.4 |
| at 1,000/s | 257; 138; 188 | 232; 311; 187 |
