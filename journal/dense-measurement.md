# Measuring dense hosts without hard disks

## Problem

Every earlier figure came from an empty store on an SSD, where a seek is free. `scripts/hard-disks.sh` limits requests and bytes,
but charges a sequential request as much as a random one. The goals count seeks, and must hold for MinIO and SeaweedFS too.

## The method

| Option | Verdict |
|---|---|
| A modeled file system inside the node | Not used here. It sees neither the kernel's journal and directories nor another store. |
| The kernel's limits on requests | Not used. They do not know the position of a request. |
| Count requests by `block_rq_issue`, on loop devices in memory | Kept for `cost`. Counts hardly depend on the machine. |
| A loop device over a FUSE file that sleeps | Kept for `mix`. It has no queue to reorder, so it is pessimistic for a busy disk. |

## Wrong turns

- **The mix had a mean of 5.9 MB, not 10.** A limit of 256 MiB cut the tail of the sizes. On that lighter mix even 704c5f7 reached
  2.5 saves a second for each disk with a p99 of 25 ms, though with a growing backlog. A wider distribution restored the mean.
- **SSD writes came from the processes' counters**, which charge a whole folio for a small append. They now come from the device.
- **Space was measured without `--disk`.** With it, codes with fragments of 1 MiB gave 0.679 for the corpus, and 0.693 after the
  deletes, against a goal of 0.67. The [rule of 6 MiB](fragment-width.md) gives 0.652 and 0.667.
- **Six VMs of 32 GiB stalled for minutes** in `mix` with 500 or 600 pool files, under all four stores. We suspected a leak. In a
  monitored run the nodes had 4.5 GB in all, and the disk images 20 GB. The preload saves three paths for each pool file, an image
  never returns a freed block, and replicas probably moved to the disks because the VM's SSD was filling. The images now have a limit.
- **The SSDs were not scaled down.** The hour of the [hot tier](hot-tier.md) is 360 epochs, or 12 minutes in these runs, while
  the workload's hour is 10 s. No fragment reached a disk during the runs at 0.5 and 2.5 saves a second. `-ssd-size` is for that.
- **12.8 read seeks in a save of 40 MB** looked like a regression, since a shorter run had 1.1. They are file system metadata, and 704c5f7
  has as many. They are 37 for each disk of 64 GiB, and 15 with `-disk-gib 16`, so one for each flex group of 2 GiB. We take them for
  the block bitmaps that the allocator loads after the drop of the caches, but did not trace that. What a 20 TB disk does when memory
  pressure evicts its bitmaps is not known. **That guess was wrong.** The reads are those of the one audit that follows a start by 18
  epochs: it lists 18 directories on each disk, with an inode and a block for each. Three minutes after the start, the second size was being
  saved. With 40 MB as the first size, a save has 0.3 read seeks, so each size now gets its own cluster.

## One file

`dense -rates 14,3.5 cost` on three 8-core VMs, each with both builds. Semicolons separate the VMs. The figures in the manual
include the idle cluster's 3.2 seeks a second. Those marked *net* omit them.

| 5 MB | 704c5f7 | 19eae81 | 19eae81, `-full` |
|---|---|---|---|
| Save: seeks | 46.7; 47.2; 49.4 | 1.8; 1.8; 1.8 | 3.2; 3.1; 3.2 |
| Net | 46.2; 46.6; 48.8 | 0.7; 0.7; 0.7 | 2.1; 2.0; 2.1 |
| Flushes | 74.6; 75.1; 80.0 | 2.3; 2.3; 2.3 | 2.3; 2.2; 2.3 |
| Net | 73.5; 73.9; 78.8 | 1.2; 1.2; 1.2 | 1.2; 1.2; 1.2 |
| CPU ms | 433; 429; 492 | 326; 290; 335 | 307; 332; 313 |
| Read: seeks | 16.2; 16.0; 16.0 | 4.2; 4.3; 4.2 | 4.8; 4.9; 4.8 |
| CPU ms | 79; 71; 85 | 63; 54; 67 | 67; 67; 69 |
| Duplicate: net seeks | 2.7; 2.9; 3.2 | 0.1; 0.1; 0.1 | 0.1; 0.2; 0.2 |
| CPU ms | 47; 42; 50 | 40; 24; 38 | 41; 36; 37 |

| 40 MB | 704c5f7 | 19eae81 | 19eae81, `-full` |
|---|---|---|---|
| Save: seeks | 73.2; 73.4; 71.5 | 19.7; 19.8; 19.7 | 31.8; 31.7; 31.7 |
| Of them reads | 12.5; 12.7; 12.3 | 12.8; 12.9; 12.8 | 18.3; 18.2; 18.3 |
| Net | 70.7; 70.6; 69.1 | 15.2; 15.3; 15.2 | 27.3; 27.2; 27.3 |
| Flushes | 88.6; 85.0; 82.8 | 8.4; 8.6; 8.5 | 8.5; 8.3; 8.4 |
| Net | 83.6; 79.4; 78.0 | 4.0; 4.1; 4.0 | 4.1; 3.9; 4.0 |
| CPU ms | 1,786; 1,702; 1,679 | 1,549; 1,156; 1,563 | 1,658; 1,446; 1,525 |
| Read: seeks | 35.5; 34.6; 35.8 | 17.3; 17.1; 16.7 | 21.2; 21.4; 21.3 |
| Net | 34.6; 33.7; 34.9 | 16.4; 16.2; 15.8 | 20.3; 20.5; 20.4 |
| CPU ms | 384; 366; 379 | 302; 216; 268 | 315; 252; 306 |
| Duplicate: net seeks | 7.5; 9.6; 4.7 | 0.3; 0.1; 0.0 | 0.3; 0.2; 0.2 |
| CPU ms | 89; 93; 94 | 87; 64; 93 | 91; 66; 86 |

The single runs below show each step. Each cell has the seeks and flushes of a save, and the seeks of a read.

| Build | Cores | Options | 5 MB | 40 MB |
|---|---|---|---|---|
| 704c5f7 | 32 | `-duration 10s` | 55.6; 77.1; 16.1 | 72.5; 83.7; 34.0 |
| With narrow codes, and verified in memory | 32 | The same | 24.1; 25.3; 8.9 | 76.6; 82.8; 33.3 |
| With extents too (af3774c) | 8 | `-duration 15s -rates 14,3.5` | 2.0; 2.6; 4.4 | 9.6; 11.5; 17.8 |
| The same | 8 | and `-full` | 3.9; 3.1; 4.9 | No result |
| 0f13a79 | 8 | `-disk-gib 16 -rates 14,3.5` | 1.8; 2.3; 4.2 | 12.1; 8.6; 17.4 |

## The mix

`dense -ssd-in-memory -duration 15s -rates 12,60,60 mix` with the seeds 1 to 3, alternately on a 32-core VM. Its processors waited
for their host for 345; 82; 34 s in the runs of 704c5f7, and for 62; 49; 17 s in those of 19eae81. No request failed.

| Build | Saves/s for each disk | % busy | Seeks per save | p99 of small new saves, ms | Of small duplicates | Of reads |
|---|---|---|---|---|---|---|
| 704c5f7 | 0.5 | 15; 17; 17 | 24; 27; 23 | 12; 14; 14 | 10; 9; 11 | 266; 265; 336 |
| | 2.5 | 56; 64; 67 | 21; 20; 22 | 131; 144; 56 | 154; 97; 36 | 4,114; 2,319; 1,560 |
| | 2.5 again | 62; 74; 72 | 21; 25; 23 | 161; 128; 86 | 117; 88; 57 | 2,667; 1,886; 1,901 |
| 19eae81 | 0.5 | 6; 6; 9 | 5.4; 5.3; 8.4 | 16; 19; 22 | 11; 14; 25 | 288; 279; 550 |
| | 2.5 | 29; 29; 25 | 6.8; 6.5; 5.5 | 68; 83; 44 | 51; 57; 26 | 1,091; 875; 625 |
| | 2.5 again | 19; 22; 25 | 4.0; 5.2; 5.9 | 74; 65; 80 | 43; 34; 48 | 595; 627; 1,016 |

At 2.5 the nodes of 19eae81 took 16 to 19 cores. The load generator, which produces and compares 2.4 GB a second, and the disk model
took more. A small save touches no modeled disk, so we attribute its p99 to the cores. At 0.5 it is worse than that of 704c5f7 in all three
runs. The cause is not known, and a phase has only about 40 such saves.

Then e7566d1 ran alone with `-ssd-size 24G -pool 700 -duration 20s -rates 48,48,48,48`, which is 2.0 saves a second for each disk.
Commas separate the phases. No request failed. Only the last phase of the first run wrote to the disks, 3.2 MB a save, and it has the
worst p99. A steady state with moves at this rate is therefore still not measured.

| Seed | % busy | p99 of small new saves, ms | Of small duplicates | GB on SSDs | Wait for the host, s |
|---|---|---|---|---|---|
| 1 | 21, 13, 13, 19 | 58, 81, 57, 205 | 35, 40, 59, 88 | 7.7, 10.5, 12.4, 11.3 | 57 |
| 2 | 22, 14, 15, 12 | 26, 43, 82, 43 | 20, 23, 38, 25 | 6.9, 9.1, 10.5, 12.3 | 12 |
| 3 | 21, 17, 11, 12 | 23, 71, 52, 49 | 22, 51, 26, 32 | 5.9, 10.2, 10.5, 10.1 | 14 |

One run each on the lighter mix of 5.9 MB, with `-pool 600`. Each cell has the busy share, and the p99 of small new saves.

| Store | 0.5 saves/s for each disk | 1.25 | 2.5 |
|---|---|---|---|
| 704c5f7 | 16%, 10 ms | 31%, 18 ms | 59%, 25 ms |
| With narrow codes, before extents (61d0ba8) | 11%, 16 ms | 23%, 16 ms | 35%, 21 ms |
| MinIO | 60%, 579 ms | 90%, 19 s | Overloaded |
| SeaweedFS | 8%, 210 ms | 13%, 92 ms | 26%, 104 ms |

SeaweedFS took less disk time there than in the manual's run on 8 cores: 120 to 190 ms a save, against 480 for files that are
1.7 times as large. By disk time, "twice the best other store" thus depends on the run. It met the p99 in none.

Runs on 8-core VMs at 0.25 saves a second for each disk, in disk ms for each phase. Their p99 were 44 to 154 ms for both builds.

| Build | `-pool 120 -duration 40s` | `-pool 500 -duration 60s`, which ran out of memory |
|---|---|---|
| 704c5f7 | 460; 376; 410 | 351 |
| 0f13a79 | 194; 149; 172 | 126; 158; 187. Its final verification timed out. |
| 0f13a79, `-full` | | 137 |

Four phases of af3774c at 0.5 and 0.75 saturated 8 cores, with p99 of 65 to 699 ms, and say nothing about the disks.

## Repair

`dense -ssd-in-memory -disks 4 -duration 5s -rates 46 -repair mix` on the 32-core VM rebuilt 864 MB in 5.6 s. Each host read 70 MB/s,
with the workload's reads. The disks were 14% busy and the nodes took 24.5 cores, so the goal of 250 MB/s needs more machines to
confirm or refute.

## 24 nodes overload 32 cores

We wanted a steady state in which fragments move, and ran `-ssd-in-memory -ssd-size 20G -pool 700 -rates 12,60,60,60 mix` once for each
build on the 32-core VM. *No tier* is 9292a2e with `HotReadRate` raised to 10⁹. Commas separate the phases.

| Build | % busy | Seeks per save | p99 of small new saves, ms | Of reads, s | Failed requests | Wait for the host, s |
|---|---|---|---|---|---|---|
| 704c5f7 | 20, 60, 57, 50 | 25.5, 18.8, 17.4, 15.4 | 22, 112, 154, 401 | 0.4, 1.2, 2.6, 5.6 | 97 | 139 |
| 9292a2e | 8, 17, 14, 18 | 7.2, 5.3, 4.4, 5.9 | 41, 1,380, 3,042, 1,120 | 0.7, 5.5, 23, 25 | 36 | 955 |
| No tier | 8, 24, 19, 16 | 8.1, 7.3, 5.7, 4.5 | 27, 131, 471, 1,766 | 0.5, 1.4, 14, 21 | 144 | 901 |
| MinIO, `-duration 10s -rates 12,30` | 67, 89 | 122, 105 | 993, 11,905 | 0.7, 3.3 | 0 | 236 |

All three builds fell behind. The nodes asked for 17 to 35 cores, and the VM's host withheld about five during the two later runs, so these runs do
not rank the builds. Each had one phase in which over 1% of the deletes failed. The tool did not yet print their error, so the cause is not
known; the shared SSD was nearly full, but the generator [probably had no file left](verdicts-writes.md). Eight nodes at 1.25 saves a second for each disk, with `-ssd-size 4G` on an 8-core VM, moved 6 to
8 MB for each save through three phases without a failure.

SeaweedFS ended with a read-only file system while it encoded this pool, probably because the disk images had filled their memory.

The goals are rates for each disk and each host, so the [final runs](goals-dense-hosts.md) have fewer nodes, and narrower codes.
With 8 nodes, `-pool 2000` and a pacer's floor of 250 MB/s, a whole repair of 20 s read 179 MB/s from each host, on 12.5 cores. A pacer
gives no credit for idle time, so its floor became 300 MB/s. We did not confirm that the pacer was the limit in that run.
