# Goals and figures: dense hosts, space and repair

## The goals on 4744cd3

[Performance](../docs/performance.md#dense-hosts) has the commands. Unless a cell has several figures, it is **one run**, next to one of
704c5f7 on the same VM. Figures in bold miss their goal.

| One file | Goal | 5 MB, 8 cores: 704c5f7 | 4744cd3 (full disks) | 40 MB, 32 cores: 704c5f7 | 4744cd3 (full disks, 8 cores) |
|---|---|---|---|---|---|
| Save: seeks | 2; 6 | 47.0 | 1.8 (**3.0**) | 58.5 | 4.2 (**15.4**) |
| Flushes | 2; 6 | 75.0 | **2.3** (**2.3**) | 81.1 | 4.7 (**9.4**) |
| CPU in ms | A quarter | 546 | **414** | 1,182 | **851** |
| Network bytes per byte | 3.4 | 4.57 | **3.48** | 4.47 | 3.28 |
| Cold read: seeks | 5; 17 | 16.1 | 4.3 (4.7) | 33.6 | 16.5 (**21.1**) |
| CPU in ms | A third | 93 | **87** | 271 | **253** |
| Duplicate: seeks beyond those of an idle cluster | 0 | 2.9 | 0.1 | 5.7 | 0.2 |

| Seeks; flushes of a save | 5 MB | Full | 40 MB at 7 a second | Full, at 3.5 |
|---|---|---|---|---|
| The idle cluster's test writes, over the 100 s until it has settled | 1.1; 1.1 | 1.1; 1.1 | 2.3; 2.3 | 4.5; 4.5 |
| Runs, new extents and the file system's journal | 0.7; 1.2 | 0.7; 1.2 | 1.9; 2.4 | 3.0; 4.9 |
| Runs that are split over holes, and their bitmaps | | 1.2; 0 | | 7.9; 0 |

The last row is the price of erasing by holes: only compaction would make free space contiguous, and it would copy live bytes.
[The passes over a large file](byte-passes.md#evicting-what-nothing-reads-again) has the table for CPU time.

The mix ran on 13 nodes, because [24 overload the VM](dense-measurement.md#24-nodes-overload-32-cores). These are its two phases at the
goal of 2.5 saves a second for each disk. *No tier* has `HotReadRate` raised to 10⁹. No request failed.

| Build, in the order of the runs | % busy | Seeks per save | p99 of small new saves, ms; goal 50 | Of reads | Backlog | Wait for the host, s |
|---|---|---|---|---|---|---|
| 4744cd3 | 25, 12 | 5.3, 2.3 | **67, 76** | 776, 495 | 31, 53 | 262 |
| 704c5f7 | 60, 62 | 15.4, 17.8 | 44, 29 | 887, 903 | 31, 32 | 88 |
| No tier | 29, 34 | 6.1, 8.0 | 22, 26 | 575, 839 | 277, 332 | 5 |
| 4744cd3, another seed | 22, 13 | 4.3, 2.7 | 22, 42 | 352, 315 | 29, 24 | 67 |
| SeaweedFS, unsynced and not yet coded; one phase of 10 s, `-pool 200` | 28 | 11.5 | 82 | 4,415 | Took 15 s | 24 |

- The p99 is met in one run of two. It follows the time for which the VM waited for its host, so these runs do not rank the builds by it.
- A save takes 50 to 100 ms of disk time, against 240 with 704c5f7, 170 with SeaweedFS, and over 1,000 with MinIO on 24 nodes.
  SeaweedFS kept the p99 at 1.23 saves a second for each disk and not at 2.5, so twice its rate is not established.
- The hot tier takes the second phase from 8.0 to 2.3 seeks, and from 34 to 12% busy. About 5 of those points are writes that it only defers.
- At 0.5, the p99 was 17 and 13 ms against 18 with 704c5f7, from about 25 saves each. The earlier 19 against 14 did not recur for new
  saves. Duplicates had 11 and 14 ms against 7, which is unexplained.

| Other goals | Goal | 4744cd3 |
|---|---|---|
| Repair, read from each host | 250 MB/s | **206** in its middle half, and **171** overall. The disks were 38% busy, and the VM used 17 to 19 of 32 cores. The limit was not found. |
| New 32 MiB files, incompressible, MB/s | Twice MinIO's 1,377; 1,182; 1,128, for files cut from the corpus | **1,259; 1,192; 1,067**, and 1,285; 1,224; 962 with 704c5f7. All write two bytes for each to one disk. The corpus and the 4 GiB file were not run again. |
| Space of the corpus on 4; 8; 24 hosts | 1.0; 0.80; 0.67 | 0.975; 0.739; 0.652, and at most 2.3% more after the deletes |
| Space of random files on 24 hosts | 1.27 | 1.254 |
| The tests of `make test-erasure` | | They pass, in 5 minutes on a 4-core VM. |

## Earlier figures

These figures stood in the manual until it was reduced to [those of one commit](../docs/performance.md). They are of several
commits, which each section names. They are kept with their goals, the comparisons with earlier builds and the causes of the
misses. "Current" means the build of that time.

## Dense hosts

A *dense host* has one SSD and several large [hard disks](../docs/reference/configuration.md#hard-disks). A hard disk gives about 125 seeks a second whatever
its size, so seeks limit such a cluster before bytes do. [Sizing](../docs/sizing.md) turns these figures into hosts and SSDs.

**No real hard disk was measured.** All runs have 24 nodes on one VM, and incompressible files. Figures in **bold** miss their
goal. The [journal](dense-measurement.md) has every run.

### One file

These are sums over all nodes, as the median and range of three runs on 8-core VMs, in alternation with 704c5f7. The command is
`dense -rates 14,3.5 cost`. The goals assume 7 files of 40 MB a second, for which those VMs lack the cores. MinIO 2025-01-20
(8 + 4 shards) and SeaweedFS 4.18 (10 + 4) ran once on a 32-core VM, with `-duration 10s -rates 14,7`.

| 5 MB | Goal | 704c5f7 | dedupvol | On full disks | MinIO | SeaweedFS |
|---|---|---|---|---|---|---|
| Save until coded: seeks | 2 | 47 (47–49) | 1.8 (1.8–1.8) | **3.2** (3.1–3.2) | 52 | 3.2 |
| Flushes | 2 | 75 (75–80) | **2.3** (2.3–2.3) | **2.3** (2.2–2.3) | 49 | 4.7 |
| CPU in ms | A quarter | 433 (429–492) | **326** (290–335) | **313** (307–332) | 145 | 228 |
| Network bytes per byte | 3.4 | 4.6 (4.5–4.7) | **3.5** (3.5–3.5) | **3.5** (3.5–3.5) | 2.5 | 3.8 |
| SSD bytes written per byte | | 2.4 (2.1–2.5) | 3.6 (3.6–3.9) | 3.6 (3.6–3.6) | 0 | 0 |
| Cold read: seeks | 5 | 16 (16–16) | 4.2 (4.2–4.3) | 4.8 (4.8–4.9) | 20 | 4.9 |
| CPU in ms | A third | 79 (71–85) | **63** (54–67) | **67** (67–69) | 84 | 131 |
| Duplicate of cold content: seeks | 0 | 3.1 (3.0–3.4) | 0.3 (0.3–0.4) | 0.4 (0.4–0.4) | A save | A save |

| 40 MB | Goal | 704c5f7 | dedupvol | On full disks | MinIO | SeaweedFS |
|---|---|---|---|---|---|---|
| Save until coded: seeks | 6 | 73 (72–73) | **20** (20–20) | **32** (32–32) | 62 | 13 |
| Flushes | 6 | 85 (83–89) | **8.5** (8.4–8.6) | **8.4** (8.3–8.5) | 53 | 18 |
| CPU in ms | A quarter | 1,702 (1,679–1,786) | **1,549** (1,156–1,563) | **1,525** (1,446–1,658) | 460 | 2,116 |
| Network bytes per byte | 3.4 | 4.4 (4.4–4.5) | 3.2 (3.2–3.2) | 3.2 (3.2–3.2) | 2.5 | 4.5 |
| SSD bytes written per byte | | 2.0 (2.0–2.0) | 3.3 (3.3–3.3) | 3.3 (3.3–3.3) | 0 | 0 |
| Cold read: seeks | 17 | 36 (35–36) | **17.1** (16.7–17.3) | **21** (21–21) | 22 | 32 |
| CPU in ms | A third | 379 (366–384) | **268** (216–302) | **306** (252–315) | 368 | 1,037 |
| Duplicate of cold content: seeks | 0 | 8.4 (5.6–10.5) | 1.0 (0.9–1.2) | 1.1 (1.1–1.2) | A save | A save |

SeaweedFS syncs nothing before it acknowledges a save, and encodes whole volumes on request.

#### Causes of the misses

| Cause | Share |
|---|---|
| An idle disk gets a test write every 15 s. A save is counted for 100 s, of which 20 have load. | Of a save: 1.1 seeks and flushes at 5 MB, and 4.5 at 40 MB. Of a read or duplicate: 0.2 and 0.9 seeks. Without them, the flushes of a save are 1.2 and 4.0, a read of 40 MB has 16.2 seeks, and a duplicate at most 0.3. |
| After a drop of the caches, ext4 reads metadata again to find free space: about once for each 2 GiB of the disk. | 12.8 seeks of a save of 40 MB, or 37 on each disk. Without these and the test writes, 2.4 remain. |
| A full disk splits a run over several holes. | For a save, 1.4 more seeks at 5 MB and 12 at 40 MB. For a read, 0.6 and 4.2. |
| `rs(4,2)` has 1.5 bytes per byte. | With the client's copy and the second replica, 3.5 network bytes |
| [Hashes, TLS, kernel copies and wakeups](byte-passes.md#what-remains) | Hashes and TLS take a sixth of the CPU time, and the kernel's copies and fresh pages a third. |

#### Roofline

These are **calculated** for the present design, with runs of 64 MiB, 1 ms of CPU to hash a megabyte, and 0.8 ms to send one
over TLS.

| | 5 MB | 40 MB | Formula |
|---|---|---|---|
| Save: seeks, and flushes | 0.2 | 1.5 | Two for each run: the data and the file system's journal |
| Save: bytes per byte on the network; on SSDs; on disks | 3.5; 3.5; 1.5 | 3.2; 3.25; 1.25 | Two replicas, and the fragments |
| Save: CPU in ms | 35 | 250 | 5 or 4.5 hashes, and 2.5 or 2.2 transfers between nodes |
| Cold read: seeks | 4 | 16 | One for each data fragment |
| Cold read: CPU in ms | 9 | 72 | One hash and one transfer |

### The mix

The [`artifacts` workload](../docs/internals/benchmarking.md#workloads) runs on modeled disks. The goal is 2.5 saves a second for each disk,
with no growing backlog and a p99 of small saves under 50 ms, and twice the rate of the best other store. **That is not shown**:
the disks have time to spare at that rate, but the one VM runs short of cores.

These are the median and range of three alternating runs of `dense -ssd-in-memory -duration 15s -rates 12,60,60 mix` on a 32-core
VM. The SSDs are memory, so a save waits for no fsync.

| Saves/s for each disk | Build | Disks busy | p99 of small new saves, ms | Of small duplicates | On SSDs after 30 s |
|---|---|---|---|---|---|
| 0.5 | 704c5f7 | 17% (15–17) | 14 (12–14) | 10 (9–11) | |
| 0.5 | dedupvol | 6% (6–9) | 19 (16–22) | 14 (11–25) | |
| 2.5 | 704c5f7 | 66% (56–74) | 130 (56–161) | 92 (36–154) | 9 to 11 GB |
| 2.5 | dedupvol | 25% (19–29) | **71** (44–83) | 46 (26–57) | **16 GB**, and growing |

Under these reads, dedupvol [keeps new fragments on the SSDs](../docs/internals/blob-store.md#ssd-and-hard-disks) for longer than a run lasts. Its disks
therefore wrote nothing. The fragments would add a calculated 5 points at 2.5 saves a second.

Three runs of 80 s at 2.0 saves a second had `-ssd-size 24G -pool 700`. The disks were 15% (11–22) busy, and the p99 of small new saves
was **55 ms** (23–205). The SSDs held 10 to 12 GB at the end, and fragments had begun to move in one run only.

At 0.25 saves a second for each disk, fragments move at once. This is the disk time of one save with its delete and three reads, from
`dense -pool 120 -duration 40s -rates 6,6,6 mix` on an 8-core VM. It is one run, with the range of its phases. The other stores had one phase.

| Store | Seeks | Flushes | MB moved | Disk ms | Saves/s that would saturate a disk |
|---|---|---|---|---|---|
| dedupvol | 8–10 | 1.5–1.9 | 14–20 | 150–190 | 5.2–6.7 |
| 704c5f7 | 22–30 | 12–14 | 18–24 | 380–460 | 2.2–2.7 |
| SeaweedFS, with new files unsynced and not yet coded | 27 | 1.5 | 51 | 480 | 2.1 |
| MinIO | 129 | 31 | 43 | 1,500 | 0.7 |

The last column is **calculated**. Caches serve about half of the bytes that clients read. With none, a save takes a
[modeled](fragment-width.md) 244 ms.

### Repair and restart

| Measure | Goal | Result |
|---|---|---|
| Read from each host in a repair, with four disks and 46 saves/s | 250 MB/s | **70 MB/s**, in one run of 5.6 s on a 32-core VM. The nodes used 24.5 cores, and the disks were 14% busy. |
| A store with 20 million fragments: start; RSS | 30 s; the caches plus 1 GiB | [Measured](#blob-store) for the blob store alone, and not for a node |
| Restart of 4 nodes with 12 million paths | 15 s | [3 s](../docs/internals/architecture.md#audits) |

### Metadata

`dense -disks 0 -pool 4000 -megabytes 1.1 -rates 60 metadata`, and the same with 0.3 MB, ran once each. The figures are compacted
bytes over all nodes, so they include five voters. They omit Raft logs and the results of commands, which expire. The paths have
35 bytes.

| | Shards | Blob catalogs |
|---|---|---|
| A new file under `rs(16,4)` | 9,300 | 2,900 |
| A new file under `rs(4,2)` | 3,700 | 900 |
| A duplicate | 530 | 0 |

### Method

`test/dense` starts 24 nodes on one machine, each with a `--disk` on its own ext4 loop device of 64 GiB in memory. It takes any
dedupvol binary, or `minio` or `weed` from `scripts/peers.sh install`, and checks every answer. It needs root, and drops
the machine's page cache. `mix` needs about 60 MB of memory for each `-pool` file.

```sh
go build -o bin/dense ./test/dense
sudo bin/dense cost bin/dedupvol
sudo bin/dense -ssd-in-memory -rates 12,60 mix bin/dedupvol --epoch-interval 2s --reclaim-delay 0s --content-cache 16MiB
```

| Command or option | Measures |
|---|---|
| `cost` | For files of 5 and 40 MB, at each of `-rates` for 20 s: a save until it is coded and on the disks, a cold read, and a duplicate of cold content |
| `mix` | The `artifacts` workload at each of `-rates`, on modeled disks. The page cache is dropped every 5 s, to scale it down with the data. |
| `metadata` | The rows that `-pool` coded files leave, and those of a duplicate of each |
| `-repair` | After `mix`, the repair of a killed node beside the workload |
| `-full` | The same on disks that are 75% full, with their free space in holes of a median 512 KiB |
| `-ssd-size` | With `-ssd-in-memory`, the same with smaller SSDs, from which new fragments move sooner |

A *seek* is a device request that begins over 1 MiB from the end of the previous one, by the kernel's `block_rq_issue`
trace point. A *modeled disk* is a loop device over a FUSE file. It takes 8 ms for a seek or a flush, moves 200 MB/s, and
does not reorder requests. Network bytes include the client's.

## Disk space

Three mechanisms decide how much disk a cluster needs.

| Step | Result | Depends on |
|---|---|---|
| Clients save files. | *Logical bytes* | |
| Deduplication keeps identical files once. | *Distinct bytes* | The share of duplicates |
| [Compression](../docs/internals/blob-store.md#compression) shrinks them, and [redundancy](../docs/sizing.md#redundancy) adds replicas or parity. | *Physical bytes* | The data, and the number of hosts and zones |

`dedupvol status` shows all three. [Sizing](../docs/sizing.md#disks-and-hosts) turns them into disk counts.

### Against other stores

The *corpus* is 474 MB of real build outputs from Debian packages, of which 30% is already compressed. It is saved three
times through S3, so two thirds of the logical bytes are duplicates, and read back once. The figures count allocated
disk blocks, metadata included, but not the write-ahead logs, whose size is bounded. Each is from one run; it does not
depend on the machine's speed.

```sh
scripts/build-corpus.sh corpus && make build && scripts/compare-space.sh corpus
```

| Store | Redundancy | Disk bytes per logical byte |
|---|---|---|
| dedupvol, 4 hosts | 2 replicas | 0.325 |
| dedupvol, 8 hosts | 4 data and 2 parity fragments | 0.247 |
| dedupvol, 24 hosts | Up to 16 data and 4 parity fragments | 0.211 |
| Garage 2.2.0, with zstd level 1 | 2 replicas | 0.329 |
| SeaweedFS 4.18 | 2 replicas | 1.599 |
| MinIO 2025-01-20, with its default of no compression | 2 data and 2 parity drives | 2.012 |

Garage also deduplicates and compresses, so it matches dedupvol on four hosts. It only replicates, so it gains nothing
from more hosts. SeaweedFS and MinIO store every duplicate again.

The other stores were not run on 24 hosts. These figures are **calculated** from the table above, for layouts that survive
at least two lost hosts.

| Store | Redundancy | Disk bytes per logical byte |
|---|---|---|
| Garage | 3 replicas | 0.49 |
| SeaweedFS | 10 data and 4 parity shards | 1.12 |
| MinIO | 12 data and 4 parity drives | 1.34 |

### Before and after deletes

Each file is coded by itself, so deletes leave almost no unusable space. `make measure-erasure CORPUS=DIRECTORY` saves ten
variants of each file, and then deletes a random nine of them. Their space is free within 4 minutes. These figures are disk
bytes per **distinct** byte, from one run.

| Data | Hosts | Goal | Converged | After the deletes |
|---|---|---|---|---|
| Corpus | 4 | 1.0 | 0.975 | 0.976 |
| Corpus | 8 | 0.80 | 0.739 | 0.743 |
| Corpus | 24 | 0.67 | 0.625 | 0.638 |
| Corpus | 24, with `--disk` | 0.67 | 0.652 | 0.667 |
| Random 32 MiB files | 24 | 1.27 | 1.253 | 1.261 |
| Random 32 MiB files | 24, with `--disk` | 1.27 | 1.254 | 1.267 |

With [hard disks](../docs/reference/configuration.md#hard-disks), content below 6 MiB gets a narrower code, which takes more space and fewer seeks.

### Many small files

This is one run of `scripts/measure-space.sh 160000`, which saves the incompressible
[`mixed` workload](../docs/internals/benchmarking.md#workloads) on two replicas. The write-ahead logs of the four nodes take a fixed 0.89 GB.

| State | Distinct bytes | Data directories per distinct byte | Without the logs | Goal |
|---|---|---|---|---|
| After the mixed workload | 4.88 GB | 2.19 | 2.01 | 2.05 |
| After a random 90% of paths are deleted | 0.81 GB | 3.12 | 2.03 | 2.2 |

## Compression

[Disk space](#disk-space) describes the corpus of build outputs and has the resulting sizes. Here, four nodes share one VM and
one disk with eight clients, which save new 32 MiB files. Figures are the median and range of three alternating runs.

```sh
GARAGE_COMPRESSION_LEVEL=1 SYSTEMS='native s3 minio-single seaweedfs-sync garage' \
  scripts/compare.sh 'large-new --count 64 --corpus DIR'
```

| Store, on a 32-core AMD EPYC VM | Corpus, MB/s |
|---|---|
| dedupvol, native API | 1,553 (1,488–1,639) |
| MinIO, one process | 1,130 (1,026–1,405) |
| dedupvol, S3 | 1,184 (1,114–1,407) |
| SeaweedFS, synced (32 files) | 548 (538–577) |
| Garage, compressing (32 files) | 737 (735–777) |

The last three rows are from another such VM, on which MinIO had 931 MB/s. The goal of twice the rate of MinIO is
**missed**. [Performance](goals-small-saves.md#against-other-stores) has the rates for
incompressible files.

Compression needs idle cores. With two cores for each node, the CPU is the limit, and compressible files are saved more
slowly than others. The next table is from `large-new --count 32 --corpus DIR/CLASS` on an 8-core VM.

| Class | Disk writes per byte, two replicas | MB/s | CPU of all nodes, ms per MB |
|---|---|---|---|
| Executables and shared libraries | 0.66 | 517 (471–525) | 13.7 (13.1–15.2) |
| Object files and static libraries | 0.46 | 588 (581–609) | 12.0 (11.6–12.0) |
| Tar files | 0.50 | 626 (566–643) | 11.3 (10.9–12.5) |
| Jars and wheels | 1.92 | 847 (795–858) | 6.7 (6.6–7.5) |
| Gzipped layers | 2.00 | 971 (834–982) | 5.1 (4.9–5.2) |
| Random bytes | 2.00 | 952 (921–965) | 4.8 (4.5–4.8) |

The journal has the [comparison with the first release](compression-timing.md#against-the-first-release).

## Rate-limited disks

[`scripts/hard-disks.sh`](../scripts/hard-disks.sh) on an 8-core VM gives each node one XFS disk, which the kernel limits
to 150 requests and 150 MB per second in each direction. Files are incompressible and not cached. **No real hard disk was
measured**, and these limits charge nothing for a seek. Figures are the median and range of three runs. The goal is 70%
of the disks' total bandwidth, and misses are in bold.

| Disks | Content | Script variables | Concurrent reads | MB/s | Share of the bandwidth |
|---|---|---|---|---|---|
| 1 | Replicas | `FILE_MIB=96` | 8 | 150 (150–150) | 100% |
| 3 | Replicas | `FILE_MIB=96` | 8 | 304 (304–304) | **68%** |
| 3 | Replicas | `FILE_MIB=96` | 24 | 358 (298–358) | 80% |
| 8 | `rs(4,2)` | `NODES=8` | 8 | 1,111 (1,005–1,129) | 93% |
| 8 | `rs(4,2)` | `NODES=8` | 24 | 1,084 (1,078–1,085) | 90% |

In every run, the disks read each delivered byte once.

In a model that adds a 6.7 ms seek to every request, 8 readers get 89% of one disk, and 81% beside 8 background readers:
`go test ./internal/storage/disk -run Modeled -v`.

The next table shows the effect of busy disks on the p99 of 16 KiB saves, as the median and range of six alternating runs
(`RUNS=0 SAVE_RUNS=3`, twice). The load is `bench peak --rate 150` on three nodes. The goal, an unchanged p99, is missed
while the disks are busy; the [journal](disk-scheduling.md#the-p99-of-small-saves) has the runs and the likely causes.

| Other load on the VM | Without `--disk`, ms | With `--disk`, ms | Ratio within a run |
|---|---|---|---|
| None | 7.0 (5.7–12.2) | 8.2 (5.5–9.4) | 1.0 (0.6–1.6) |
| 36 reads from the disks, at 300 to 385 MB/s | 16 (11–20) | 19 (14–31) | **1.2** (1.0–1.7) |
| 100 MB/s of large saves, with their moves | 23 (13–32) | 33 (22–43) | **1.3** (1.3–1.8) |

## Blob store

In a simulated network in which 100 nodes read one file, the busiest node sends 3.3 to 3.6 copies of it
(`go test ./internal/service/content -run PullStorm -v`).

The table shows the cost of erasing scattered small blobs, as the median and range of three runs on an 8-core AMD EPYC VM.
5,000 deletes a second on 400 hosts need 25 erasures a second on each. The command is
`go test ./internal/storage/blob -run '^$' -bench Erasure -benchtime 1x -count 3`.

| Blob size | Deleted blobs | Erasures per second | Bytes written per deleted byte | Disk per live byte after deleting 90% |
|---|---|---|---|---|
| 16 KiB | 12 | 1,262 (1,207–1,331) | 1.6 (1.6–1.8) | |
| 16 KiB | 90%, in 30 rounds | 1,189 (1,177–1,288) | 6.7 (6.7–7.0) | 1.005 |
| 1 KiB | 12 | 1,591 (1,320–1,787) | 18 (10–23) | |
| 1 KiB | 90%, in 30 rounds | 2,224 (2,043–2,263) | 27 (27–28) | 1.071 |

A store with 20 million fragments on four disks starts as follows, with a dropped page cache, in three runs on an 8-core VM.
Its extents are sparse files on one SSD, and none is read. The comparison with the index is not included. The command is
`go test ./internal/storage/blob -run '^$' -bench FullStore -benchtime 1x -count 3 -fragments 20000000 -drop-caches`.

| Open | Audit of the files | Scan of the catalog | RSS, with a 256 MiB cache | Catalog per blob |
|---|---|---|---|---|
| 0.3–0.8 s | 0.3–0.4 s | 13.6–14.3 s | 717–739 MB | 132 bytes |

`go test -run '^$' -bench 'Write|SaveAndRead' ./internal/storage/blob ./internal/service/content` times both layers on
the local disk.

## Erasure coding

Unless stated otherwise, all nodes were processes on one 8-core AMD EPYC VM with one disk, and the command is
`make measure-erasure CORPUS=DIRECTORY`. A figure with a range is the median (min–max) of three or four runs, and any other is
from one run. Results in **bold** miss their goal. [Disk space](#disk-space) has the resulting sizes.

### Reading 256 MiB

Each run takes the median of five reads from the page cache, and divides it by that of alternating reads of the previous release's
replicas. Those had 1,190 to 2,220 MB/s.

| Data | Code | Healthy; the goal is 1 | With m hosts down; the goal is 0.7 |
|---|---|---|---|
| Random | `rs(4,2)` | 1.12 (1.01–1.19) | 0.94 (**0.64**–1.08) |
| Random | `rs(16,4)` | 1.02 (**0.88**–1.16) | 0.88 (0.77–0.96) |
| Corpus | `rs(16,4)` | 1.03 (1.01–1.14) | 0.93 (0.91–0.99) |

### Repair

One host of a cluster with 4 GiB in 32 MiB files is destroyed. The goal is to read 100 MB/s from each survivor. The nodes share 8 cores,
which limits the 24 hosts. The small saves of eight clients congest this VM, so the repair then [yields](../docs/internals/redundancy.md#pacing) to them.

| Hosts | MB/s without other load | MB/s beside small saves | p99 of those saves before | During the first encoding | During the repair |
|---|---|---|---|---|---|
| 8 | 161 (116–192) | **16** | 15 ms | **23 ms** | **45 ms** |
| 24 | **85** (73–94) | **10** | 17 ms | **34 ms** | **56 ms** |

The goal for the p99 is 1.5 times its value before. [Background work](goals-scale.md#background-work-and-host-loss) has its values on separate machines.
These repairs are from before the [floor](../docs/internals/redundancy.md#pacing), and the run of 24 hosts beside small saves is also from before
small repairs got their own rate.

### Separate machines

Eight VMs with 2 cores each stored random bytes under `rs(4,2)`. Their network is a tunnel that runs on the same cores, and its
speed varies. The hosts generated the load themselves.

| Measure | Result | Plain TCP between the same hosts |
|---|---|---|
| Read of 256 MiB, median of seven | 169 MB/s; the previous release's replicas, 121 | 350 MB/s into one host |
| The same with two hosts down, median of three | 177 MB/s; healthy replicas, 139 | |
| Rebuilding of a host with 7.9 GB, read from each survivor | **84 MB/s**, with 6 to 35% of the CPU idle | 190 MB/s when all hosts send at once |

The [design peak](../docs/internals/glossary.md) brings each host 1.5 new files of 10 MB a second. Under five minutes of that load and five small saves a second
for each host, the backlog reached 2,100 contents after 200 s and 2,200 at the end. A file got its code 127 s after its save at the median and after
330 s at most. The last one had it 110 s after the load ended. The command is:

```sh
DEDUPVOL_ENDPOINTS=... DEDUPVOL_TOKEN=... \
  go test ./test/faults -run '^$' -bench ExternalEncoding -benchtime 1x -timeout 0 -external 5m
```

### Cost to small saves

`bench --count 25000 small-new`, in three alternating runs. `--epoch-interval 1s` makes the third replicas start during the run.

| Hosts | Voters, replicas | Saves/s | CPU per save | Written per save |
|---|---|---|---|---|
| 7 | 3, 2 | 2,550–3,520 | 1.9–2.6 ms | 62–67 kB |
| 8, with `--large-cluster-hosts 12` | 3, 3 | 2,790–3,310 | 2.2–2.7 ms | 89–91 kB |
| 8 | 5, 3 | 1,940–2,480 | 3.0–3.8 ms | 104 kB |
