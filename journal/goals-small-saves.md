# Goals and figures: small saves and commands

These figures stood in the manual until it was reduced to [those of one commit](../docs/performance.md). They are of several
commits, which each section names. They are kept with their goals, the comparisons with earlier builds and the causes of the
misses. "Current" means the build of that time.

## Goals at 4744cd3

The commands are those of [Performance](../docs/performance.md#small-saves). Builds ran alternately on a 32-core VM, with 8 cores for the
load. On 12 nodes each build had its own client. The time allowed two runs on 12 nodes and one on 4, instead of three. This VM was
slower than that of the [earlier runs](#goals), for both builds. Misses are in bold.

| Measure | Nodes | 704c5f7 | 4744cd3 | Goal |
|---|---|---|---|---|
| 8 `put -r`, duplicates; CPU per file in ms | 12 | 1.34; 1.15 | **0.26; 0.30** | 0.15 |
| the same; files/s | 12 | 14,979; 18,133 | **57,570; 53,636** | 4x |
| `put -r`, new; CPU per file in ms | 12 | 1.80; 1.66 | 0.68; 0.75 | 1 |
| 4 `get -r`; CPU per file in ms | 12 | 1.75; 1.67 | **0.17; 0.54** | 0.15 |
| Jobs/s with a p99 under 100 ms | 12 | 283; 238 | **183; 283** | 4x |
| 512 clients; saves/s | 12 | 13,631; 12,350 | **12,756; 13,686** | 1.6x |
| the same; CPU per save in ms | 12 | 1.47; 1.54 | 1.56; 1.47 | |
| `cron`; p99 in ms | 12 | 632; 506 | 504; 460 | |
| State writes for a save at 70% duplicates | 4 | 31 | 12.9 | 13 |

| Four nodes | Baseline | ad0dd7d | 704c5f7 | 4744cd3 | Goal |
|---|---|---|---|---|---|
| 512 clients; saves/s | 16,576 | 18,395 | 22,666 | 20,315 | |
| the same; CPU per save in ms | 1.05 | 0.98 | 0.83 | **0.82** | 0.5 |
| `cron`; p99 in ms | 465 | 438 | 378 | **339** | 150 |
| `mixed --rate 500 --size 512KiB`; p99 of new saves in ms | 32 | 27 | 38 | 40 | |
| the same, of duplicates | 24 | 17 | 28 | 26 | |
| the same, of reads | 15 | 12 | 23 | **20** | Below ad0dd7d |

On five cores, [twelve runs each](batched-saves.md#the-lanes-were-the-cause) gave a read p99 of 15 ms against ad0dd7d's 16. The duplicate `headline` there
was 141, 100 and 6 saves/s against ad0dd7d's 84, 92 and 13; the VM's host was overloaded during the last pair.
[A full store](full-store.md) has its own entry. Single saves
[gave up their gain](batched-saves.md#the-lanes-were-the-cause) for a lower bursty p99.

The single run of four nodes and those on five cores disagree about ad0dd7d, so we ran three more alternating pairs on another 32-core
VM, with `compare.sh 'mixed --rate 500 --size 512KiB' 'headline --count 6 --rate 600'`. The p99s are lower in each pair, and the headline is level.

| Four nodes | ad0dd7d | 1abfddb |
|---|---|---|
| p99 of reads in ms | 54; 23; 26 | 27; 14; 14 |
| Of duplicates | 67; 33; 35 | 44; 23; 24 |
| Of new saves | 84; 37; 44 | 57; 32; 31 |
| Duplicate `headline`; saves/s | 463; 714; 505 | 550; 600; 600 |

### The counts behind the misses

`TestWorkOfSingleRequests` and `TestWorkOfBatches` count this work for one file, over four nodes with three voters.

| Operation | State writes | Point reads | Log writes | Proposals | Peer frames | Goroutines | Allocations |
|---|---|---|---|---|---|---|---|
| Duplicate, alone | 12.2 | 7.0 | 6.6 | 1.11 | 10.6 | 17.4 | 573 |
| Duplicate, in a batch of 128 | 12.6 | 7.2 | 0.3 | 0.06 | 0.7 | 0.8 | 157 |
| New, alone | 21.0 | 9.1 | 12.7 | 2.11 | 18.0 | 24.7 | 1,029 |
| New, in a batch | 21.8 | 9.2 | 0.5 | 0.09 | 1.1 | 1.2 | 317 |
| Read, alone | 0 | 2.0 | 0 | 0 | 3.4 | 6.6 | 190 |
| Read, in a batch | 0 | 2.0 | 0 | 0 | 0.1 | 0.1 | 51 |

A batch removes about 95% of the calls and log writes, and none of the rows. Each voter writes four rows for a duplicate: the link, its
recorded result, the ref and the entry. It reads two. With five voters that makes 20 writes and 11 reads, and the goal of 0.15 ms would leave
5 µs for each, if nothing else had a cost. [The write-back table](write-back-table.md) says why those rows remain.

These shares of the nodes' CPU time are from profiles on an 8-core VM, shortly before 4744cd3:

| Goroutines | Duplicate trees, 12 nodes | 512 clients, 4 nodes | `cron` and its read-back, 4 nodes |
|---|---|---|---|
| Replicas: Raft, and applying commands | 33% | 19% | 12% |
| Pebble's flushes, compactions and log | 11% | 4% | 5% |
| Handlers of peers: probes, lookups and the bytes of new files | 8% | 11% | 9% |
| Writes to peer connections | 6% | 7% | 7% |
| HTTP, and hashing the body | 4% | 22% | 26% |
| The lanes of saves, with their local calls | 6% | 12% | 6% |
| The Go scheduler | 5% | 6% | 10% |

No part is large enough to give 1.6x by itself. `cron` is bound by CPU time: 10,000 saves of 0.82 ms keep 24 cores busy for 340 ms, and they arrive
within 250 ms. A job has 14 new files of 16 KiB on average, and no batch shares the hashing and the three copies of their bytes.

Three later alternating pairs on 12 nodes, with `compare.sh 'jobs --rate 150 --duration 6s' 'jobs-headline --rate 300 --count 5 --duration 3s'`,
also counted the work of a job. The 32-core VM waited for its host for over 100 s in four of the six runs.

| Jobs | 704c5f7 | b7d2fd5 |
|---|---|---|
| Jobs/s with a p99 under 100 ms | 53; 195; 164 | **231; 300; 424** |
| p99 at 150 jobs/s, in ms | 115; 82; 101 | 101; 58; 51 |
| CPU of all nodes for a job, background work included, in ms | 89; 81; 82 | 61; 59; 54 |
| Device writes for a job, in MB | 1.69; 1.57; 1.57 | 1.16; 1.21; 1.23 |

At 59 ms, the nodes' 24 cores allow about 410 jobs a second, so CPU time bounds the gain. That is three times what the rows of the trees
predict for 47 files. These files are incompressible and the batches smaller, but we did not profile the difference.

d1667fd removed the largest avoidable item: three copies of each log entry, which were 11% of the bytes that a duplicate tree allocated. The CPU time
of such a tree did not change measurably.

## Performance

This page compares the speed of saves and reads with the project's goals, with other stores, and with the limit of the
hardware. [Disk space](goals-dense-hosts.md#disk-space) and [Command timings](#command-timings) have their own pages.

### Method

The nodes and one load generator share a 32-core AMD EPYC VM with one disk, on loopback, with default settings. Data is
incompressible, duplicates have Zipf popularity, every answer is checked, and client-side hashing is timed. No request failed.
Systems ran alternately, and a cell has the median and the range of three runs. Such VMs share their hosts, so
[one build can vary severalfold](benchmark-noise.md). [Benchmarking](../docs/internals/benchmarking.md) defines the workloads. See also
[Dense hosts](goals-dense-hosts.md#dense-hosts) for hard disks, [Scale](goals-scale.md#scale) for large clusters and [Fault testing](../docs/internals/fault-testing.md) for faults.

### Goals

These figures are of commit 90bcfe5. The release 704c5f7 has two runs, because its third stalled on 12 nodes until a timeout of
five minutes. Each build ran with its own client. Misses are in bold.

```sh
scripts/measure-trees.sh bin/dedupvol
NODES=12 LOAD_CPUS=24-31 SYSTEMS=native taskset -c 0-23 scripts/compare.sh \
  'small-duplicate --clients 512 --count 80000' cron 'jobs-headline --rate 150 --count 7'
```

Trees are the 11,478 files of Go's `src`, on 12 nodes. CPU is that of all nodes, background work included.

| Measure | 704c5f7 | Current | Goal |
|---|---|---|---|
| `put -r`, new; CPU per file in ms | 1.48; 1.79 | 0.69 (0.68–0.73) | 1 |
| 8 `put -r`, duplicates; CPU per file in ms | 0.72; 0.77 | **0.26** (0.26–0.27) | 0.15 |
| the same; files/s | 25,171; 21,910 | **66,108** (65,777–66,976) | 4x |
| 4 `get -r`; CPU per file in ms | 1.85; 2.09 | **0.17** (0.15–0.54) | 0.15 |
| the same; files/s, bound by the client's file system | 12,422; 9,754 | 11,515 (10,029–14,744) | |
| 4 `get -r` again; files/s | 6,188; 6,348 | 127,180 (115,939–130,432) | |
| 4 `cp -r`; files/s | 37,146; 30,466 | 62,380 (56,963–91,095) | |
| 8 `rm -r`; files/s | 59,127; 5,075 | 69,093 (67,074–75,825) | |

The other files have 16 KiB, and 70% are duplicates. The load generator has 8 cores of its own.

| Measure | Nodes | 704c5f7 | Current | Goal |
|---|---|---|---|---|
| Jobs of 3 to 200 files; jobs/s with a p99 under 100 ms | 12 | 116; 275 | **357** (327–424) | 4x |
| 512 clients; saves/s | 12 | 14,048; 16,190 | **19,107** (18,843–19,380) | 1.6x |
| the same; CPU per save in ms | 12 | 1.54; 1.35 | 1.14 (1.12–1.14) | |
| `cron`; p99 in ms | 12 | 537; 499 | 317 (258–318) | |
| 512 clients; saves/s | 4 | 24,619; 23,605 | 27,951 (27,203–27,986) | |
| the same; CPU per save in ms | 4 | 0.81; 0.83 | **0.67** (0.66–0.69) | 0.5 |
| `cron`; p99 in ms | 4 | 263; 351 | **260** (229–271) | 150 |
| Zipf reads; reads/s | 4 | 40,064; 37,859 | 40,547 (39,864–41,410) | |
| the same; p99 in ms | 4 | 6.0; 6.4 | 4.3 (4.1–4.5) | |

On five overloaded cores, the p99 of duplicates under `mixed` is **worse than 704c5f7's**: 38 ms against 30, as medians of twelve runs.

A batch shares calls and log entries, but every voter of two shards still applies each file and writes its rows.
[The journal](batched-saves.md) has the profiles behind the misses.

### Against other stores

These runs are of commits 58cac07 and 807152f, which precede the batches, with four nodes on another VM of the same kind.
Ratios are to the better peer. `scripts/peers.sh` says how durable each peer is.

| Workload | Native | S3 | SeaweedFS, synced | MinIO, one process | Goal | Native; S3 |
|---|---|---|---|---|---|---|
| New, 64 clients; saves/s | 7,599 (7,470–7,907) | 7,482 (7,176–7,689) | 1,845 (1,840–2,023) | 979 (975–1,019) | 6x | **4.1x**; **4.1x** |
| 70% duplicates; saves/s | 10,821 (10,746–11,261) | 11,391 (9,306–11,392) | 1,915 (1,912–2,118) | 1,000 (977–1,074) | 10x | **5.7x**; **5.9x** |
| the same; p99 in ms | 13.9 (13.7–14.6) | 14.1 (13.0–18.5) | 70 (68–80) | 109 (97–109) | 0.1x | **0.20x**; **0.20x** |
| Zipf reads; reads/s | 33,107 (31,979–33,284) | 34,273 (30,790–34,874) | 16,389 (15,956–16,872) | 21,231 (20,285–24,476) | 2x | **1.6x**; **1.6x** |
| the same; p99 in ms | 6.8 (5.6–7.8) | 6.8 (6.7–7.4) | 9.3 (9.1–9.9) | 10.9 (9.4–11.3) | 0.5x | **0.73x**; **0.73x** |
| `mixed --rate 500`; p99 of new saves in ms | 124 (89–129) | 64 (61–178) | 1,226 (1,204–1,799) | | 0.1x | **0.101x**; 0.05x |
| the same; p99 of duplicates in ms | 88 (52–92) | 46 (43–139) | 1,269 (1,237–1,819) | | 0.1x | 0.07x; 0.04x |
| New 32 MiB files; MB/s | 1,217 (1,018–1,254) | 1,297 (1,279–1,417) | 668 (632–729) | 886 (789–973) | 1x | 1.4x; 1.5x |
| 32 MiB, 70% duplicates; MB/s | 4,063 (3,897–4,531) | 2,197 (1,859–2,265) | 851 (821–916) | 993 (864–1,055) | 3x; 2x | 4.1x; 2.2x |

With 70% duplicates, Garage made 278 (277–285) saves/s at a p99 of 409 (382–444) ms. It does not set `TCP_NODELAY`,
which can stall a request for 40 ms.

### Roofline

The [skeleton](roofline.md) is a Go server that does only what a [save](../docs/internals/architecture.md#save) or a read cannot avoid: the HTTP
request, SHA-256, the peer calls over TLS and the group-committed fsyncs. It has no metadata store, timeouts or recovery.
On four nodes it takes 0.36 ms of CPU for a save, and has a `cron` p99 of 87 ms. Hardware does not explain the gap between
dedupvol and the skeleton. Under load, most of that is CPU time for Pebble, Raft and the state machines, which is
[spread over many parts](cost-by-kind.md).

### On a smaller machine

These figures are of the same two commits, on an 8-core AMD EPYC VM.

| Measure | Native | S3 | Goal |
|---|---|---|---|
| `mixed --rate 100`; p99 of new saves in ms | 28 (25–49) | 27 (16–35) | |
| the same with `--bulk-rate 110MB` | 35 (35–40) | 66 (29–74) | At most 3x the row above |
| `mixed --rate 100`; p99 of duplicates in ms | 21 (13–34) | 17 (12–23) | |
| the same with `--bulk-rate 110MB` | 22 (19–33) | 48 (18–48) | At most 3x the row above |
| One 4 GiB read; MB/s | 757 (712–778) | 917 (846–1,011) | Ahead of MinIO: 436 (423–601) |
| A duplicate of 1 KiB with a known hash; p50 in ms | 1.9 (1.6–2.6) | | |
| the same with 4 GiB | 2.6 (2.3–2.7) | | Independent of the size |

## Command timings

This page times the commands for files, prefixes, searches and backups. [Performance](#performance) covers saves, reads and trees.
Each cluster had four nodes, which shared an 8-core VM with the client. The figures precede the batches, which backups now use.

### Files and images

`scripts/measure-clients.sh` runs these on a new cluster. Figures are the median and range of three runs.

| Operation | Seconds |
|---|---|
| `ls -r` of the Go toolchain (15,036 files) | 0.20 (0.17–0.21) |
| `aws s3 cp` of 512 MiB, multipart, new | 3.77 (3.09–4.38) |
| the same, duplicate | 1.90 (1.38–1.97) |
| the same, download | 3.08 (2.13–4.15) |
| `crane push` of one 512 MiB layer, new | 1.34 (1.31–1.36) |
| the same, duplicate | 0.44 (0.43–0.47) |
| `crane pull` of it | 2.65 (2.61–3.26) |

### Prefixes

`scripts/measure-prefixes.sh bin/dedupvol 1000000` ran against a cluster with `--split-rows 15000`, which had 102 namespace shards.

| Measure | Runs | Result |
|---|---|---|
| `du` of a million paths in 100 directories | 3 | 48 (44–51) ms |
| `rm -r` of 10,240 files into the trash | 1 | 0.52 s |
| `trash ls` of them | 1 | 0.23 s |
| `trash restore -r` of them | 1 | 5.0 s |

In the same script, 64 clients save 16 KiB files at full speed into a quota. In five runs that reached the quota, on two
builds, they exceeded it by 4 to 56 MiB.

100 million paths, which fill 100 to 200 shards, were not measured. The cost of policies to a save is
[within the variation between runs](prefix-usage.md#cost-to-a-save).

### Backup

The VM also held the target and the cluster for the restore. The figures are seconds, as the range of three runs whose
medians were not recorded.

| Data | Target | `create` | `create` again | `restore` |
|---|---|---|---|---|
| 30,000 files of 16 KiB, 70% duplicates | Directory | 4.2–7.2 | 0.6–0.7 | 5.8–7.3 |
| | MinIO | 8.8–11.0 | 1.3–1.4 | 9.2–10.0 |
| 101 build outputs, 452 MiB | Directory | 1.0–1.4 | 0.1 | 0.9–1.0 |
| | MinIO | 1.2–2.1 | 0.1 | 1.0 |
| One random file of 1 GiB | Directory | 5.4–6.5 | 0.1 | 1.3–1.4 |
| | MinIO | 8.5–8.6 | 0.05 | 1.4–1.5 |

### Searches and listings

The figures are again ranges.

| Measure | Runs | Result |
|---|---|---|
| `find` of a content with one path | 3 | 31–35 ms |
| `find` of a content with 20,000 paths | 3 | 0.45–0.84 s |
| `image ls` of a repository with 10,000 images | 3 | 1.9–2.5 s |
| `crane catalog` of 2,000 repositories | 3 | 1.1–1.4 s |
| Deletion of 9,995 tagged images by retention | 1 | 14 s |

## Work for each file

`go test ./internal/coordinator/volume -v -run WorkOf` prints and pins these counts, which are sums over 4 nodes with
three voters. Single requests come at 200 a second, and batches have 128 files. The figures in parentheses are those of
704c5f7, from an earlier count under another load.

| Operation | State writes | Log writes | Point reads | Proposals | Peer frames | Goroutines | Allocations |
|---|---|---|---|---|---|---|---|
| New | 21.0 (56) | 12.6 (15.3) | 9.0 (14.1) | 2.1 (1.97) | 18 (15.4) | 25 | 1,040 |
| Duplicate | 12.2 (21) | 6.6 (8.3) | 7.0 (7.0) | 1.1 (0.92) | 11 (9.7) | 18 | 570 |
| 70% duplicates, with Zipf popularity | 12.9 (31) | 8.4 | 5.1 | 1.4 | 14 | 20 | 730 |
| Read | 0 (0) | 0 (0) | 2.0 (3.0) | 0 (0) | 3.4 (5.2) | 7 | 190 |
| Delete | 15.1 (18) | 6.7 (6.6) | 10.0 (11.0) | 1.1 (0.91) | 7.8 (5.6) | 9 | 430 |
| New, in a batch | 21.8 | 0.5 | 9.2 | 0.09 | 1.2 | 1.2 | 340 |
| Duplicate, in a batch | 12.6 (21) | 0.3 (2.8) | 7.2 (5.5) | 0.05 (0.66) | 0.7 (6.5) | 0.8 | 160 |
| Read, in a batch | 0 | 0 | 2.0 | 0 | 0.01 | 0.03 | 52 |
| Delete, in a batch | 15.6 | 0.2 | 10.0 | 0.04 | 0.5 | 0.4 | 130 |

On each voter, a duplicate writes its link, the result of `Link`, its ref and the entry. A new file adds a row for each
of its two blobs and one for its class. Rows of the blob store and timers are not counted. Goroutines and allocations
include those of the test's network.
