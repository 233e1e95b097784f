# Goals and figures: scale and failures

These figures stood in the manual until it was reduced to [those of one commit](../docs/performance.md). They are of several
commits, which each section names. They are kept with their goals, the comparisons with earlier builds and the causes of the
misses. "Current" means the build of that time.

## Final runs

[Churn, false alarms and long waits](scale-findings.md) has the causes. Times are in ms, and results in **bold** miss their goal.
The 8-core VM was noisy: without any fault, its longest save in the failover runs was 63 to 200 ms.

| Measure | Goal | Result | Commit; cores |
|---|---|---|---|
| p99 of new saves on 100 quiet nodes with 288 shards, against 4 nodes | 1.25x | 22.8, 17.0 and 15.3 against 14.1, 14.2 and 15.3: 1.2x by the medians | a6f4f32; 32 |
| Other duplicates in a 1 s storm, against before it | 2x | **25, 31 and 39** against 4.2 to 5.0. 704c5f7, alternately: 49, 36 and 65 against 3.8 to 4.6. | a6f4f32; 32 |
| The same in a 60 s storm | 2x | **32 against 11**, 36 against 36, **15 against 6** | 42c6375; 8 |
| Longest save at 125 saves/s, leader killed at a burst | 100 | **147, 246, 158** | 42c6375; 8 |
| The same, paused | 300 | **396**, 287, 255 | 42c6375; 8 |
| The same at 500 saves/s, killed; paused | 100; 300 | **108**; 259, in one run each | 0214322; 32 |
| p99 with a slow disk; a slow network | 2x | 1.3, 0.7, 0.6; 1.1, 0.9, 1.5 | 42c6375; 8 |
| p99 during a drain | 1.5x | **67 against 22**, in one run | 42c6375; 8 |
| p99 during rebalancing | 1.5x | No usable figure. `BenchmarkCodedMoves` passed on two overloaded cores (389 against 640), and had printed nothing on 32 when it was stopped after 150 s. | |
| Convergence after 150 s of a twelfth of the design peak | 300 s | 134 s | a6f4f32; 8 |

The runs on separate hosts were not repeated: 64 hosts
against 8 (**75 and 82%**), the rebuild in three zones (**1.4 to 2.9x**), ten minutes of the whole design peak, and 400 nodes with
7,390 shards (**1.6%** of a core, before the end of the churn).

## Scale

The largest clusters measured had 64 hosts under full load, 100 nodes under a light one, and 400 nodes with 7,400 nearly
empty shards. [Sizing](../docs/sizing.md) extrapolates from there. Results in **bold** miss their goal. The
[journal](scale-measurements.md) has their causes, and runs of an earlier release with 1,000 idle nodes and with 20 million paths.

### Method

[`scripts/scale.sh`](../scripts/scale.sh) takes the measurements with `dedupvol bench`, which checks
the answers. All machines were AMD EPYC VMs with one disk. Settings were the defaults, except for
`--split-rows` in `idle` and `quiet`.

| Setup | Machines |
|---|---|
| B | One 8-core VM: 8, 10 or 100 nodes and the load generator |
| C | Separate VMs. Their network is a user-space tunnel that adds milliseconds and uses their cores. Processor speeds differ by up to 2x. |

The storms, the quiet cluster and the design peak ran on e8d4cd1. The 7,400 shards, the 64 hosts and three of the storms ran on 90bcfe5
with the [discount of the scheduling delay](../docs/internals/failure-detection.md#slow-hosts). A figure without a range is from one run.

### Storms

5,000 agents save one new 256 MiB layer on 8 nodes (B), beside 100 other new files and 100 other duplicates a second on its
index shard. No request failed. Times are the median (min–max) in ms of three runs, or of six in the second storm.

| Run | Command | Uploads | p99 wait beyond the upload | p99 of other duplicates before | During the storm |
|---|---|---|---|---|---|
| Goal | | at most 2 | 100 over 60 s, 1,000 over 1 s | | at most 2x |
| Over 60 s | `storm 60` | 1 | 29 (13–66) | 10 (6–12) | **33 (15–75)** |
| The same, index leader killed | `storm 60 30` | 1 | 31 (10–**1,358**) | 11 (6–37) | **37 (15–64)** |
| Over 1 s | `storm 1` | 1 | 313 (184–316) | 8 (7–13) | **152 (102–276)** |
| The same, leader killed during the upload | `storm 1 0.2` | 1 or 2 | 232 (222–233) | 14 (7–17) | **135 (63–173)** |

In the 60 s storm, the layer is encoded and its two replicas are deleted. That deletion stalls every fsync on the VM's one disk
(ext4 with `discard`) for 80 to 160 ms, several times in a row. In six alternating runs, other duplicates had a p99 of 28 (10–40) ms,
and 16 (9–18) with 704c5f7. Two of the six kills gave a wait of 538 and 1,358 ms, whose cause was not traced.

The 1 s storm overloads this VM: the load generator starts its own requests 11 to 123 ms late at the p99.
[Fault testing](#failed-and-slow-hosts) has a storm of a quarter of the size.

### A large, quiet cluster

`quiet 100 256` runs `mixed --rate 12 --size 512KiB` for two periods of 100 s, with files cut from the corpus. On 100 nodes,
that is each host's share of 4 million saves a day on 400 hosts. The goal is 1.25 times the p99 of 4 nodes.

Each of three VMs (B) ran both clusters, and no request failed. A period has about 330 new saves, 800 duplicates and 2,250 reads.
The table gives the median (min–max) of six periods in ms. The ratio is **2.5**. The goal is set for 32 cores, where it is not measured.

| Cluster | p99 of new saves | Of duplicates | Of reads | Their medians | Cores in all |
|---|---|---|---|---|---|
| 4 nodes | 22 (12–76) | 12 (6–51) | 9 (6–22) | 9.7, 5.9, 3.3 | 0.5 |
| 100 nodes | **54 (28–189)** | **32 (21–115)** | **27 (17–71)** | 8.6, 5.4, 3.2 | 1.5 |

### Idle nodes

The goal is under 1% of a core and 100 MiB. Figures are for the median node, with the maximum in parentheses. They are
from one run on a 4-core VM, which ran all four clusters at once.

| Nodes | Command | Build | Replicas per node | % of a core | RSS in MiB | Bytes sent per second |
|---|---|---|---|---|---|---|
| 10 | `idle` | Current | 3 | 0.17 (0.22) | 46 (49) | 590 (910) |
| | | ad0dd7d | 1–2 | 0.12 (0.27) | 32 (34) | 340 (1,020) |
| 30 | `idle 256` | Current | 57–58 | 0.32 (0.47) | 82 (**102**) | 1,530 (2,370) |
| | | ad0dd7d | 56–57 | 0.43 (0.60) | 78 (111) | 5,070 (6,110) |

Among 400 nodes with 7,390 shards, 15 minutes after [their restart](#costs-that-grow-with-the-shards), a node used **1.6% (5.1)** of a core and
**225 MiB (328)**. Both were still falling slowly. That cluster, with `--split-rows 100`, did not come to rest: about 14 shards kept merging and
splitting, and 70 replicas moved in a minute. Nodes held **38 to 136** replicas, with a median of 95, and that range had stopped shrinking.

A node also keeps about 60 kB for each peer that it has exchanged calls with in the last hour: 24 MB among 400 hosts.

### Costs that grow with the shards

| Cost | Bound | Measured, in one run |
|---|---|---|
| A restart of all nodes | A node publishes one new leader at a time. | 400 nodes with 7,390 shards were killed and started on twelve 8-core VMs (C). All but 7 shards had a leader after 10 s, and all after 21 s. The median node used 9 CPU-seconds in the first minute, and no node exceeded 352 MiB. |
| The two audits after a start | A node calls one index shard every 20 ms, and writes only where no other node has raised the floor. | The status was healthy after about 3 minutes. The median node used 5 to 14% of a core for 8 minutes, while replicas also moved. |
| A page over emptied shards | It queries 1, 8 and then 32 shards at a time, until they have merged. | Over 128 shards on 8 nodes, the median of nine pages took 18 ms and the first **444 ms**. ad0dd7d took 82 and 1,211 ms. |
| A step of the watermark | It takes two queries and one log write for each namespace shard, once a minute while something is reclaimed. Only lagging shards are asked again. | On an earlier build, about 6,600 queries and 3,200 writes a minute for 3,240 shards. |

Until 45 s after the restart, some reports of the status named up to 12 shards without a leader. They did so during the splits before it too.

### 64 hosts against 8

[`scripts/measure-host.sh`](../scripts/measure-host.sh) ran on hosts of two cores (C), with
`GOMAXPROCS=2`, `NODE_CPUS=1` and `--clients 32 --count 4000`. The node has one core, and the network and the load generator
use the other. Files have 16 KiB, and 70% are duplicates. The goal at 64 hosts is 85% of the first row, and no verdict of
[slow](../docs/internals/failure-detection.md#slow-hosts).

| Hosts | Runs | Warm-up, measurement | Saves/s per host | CPU of the node per save | Verdicts of slow |
|---|---|---|---|---|---|
| 8 | 8 clusters at once, on the same 64 hosts | 55 s, 30 s | mean 353 (260–398) | 2.1–3.1 ms | 0 |
| 64 | 2 | 100 s, 40 s | **264 and 290 (75% and 82%)** | 2.9 and 2.8 ms | 0 |

No save failed, and all 6.5 million files were read back. In the second run, the 64 hosts had 46 shards after 100 s and 61 after 135 s.

### A full store

[`scripts/full-store.sh`](../scripts/full-store.sh) runs two clusters of 4 nodes alternately on a 32-core VM. One is
empty. The other has 10.9 million paths, which `fill` stored in 450 s, and 2.6 GiB of tables on a node: ten times its
`--metadata-cache`. "Evicted" drops those tables from the page cache continuously, and does not limit the node's heap.
Latencies are from 10 s of `mixed --rate 500 --size 512KiB`, and the rate from `small-duplicate` with 512 clients and
1 KiB files. A cell has the median (min–max) of three runs, and no request failed.

| Cluster | p99 of new saves in ms | Of duplicates | Of reads | Saves/s |
|---|---|---|---|---|
| Empty | 29 (20–29) | 21 (14–22) | 10 (7–11) | 27,817 (25,236–28,349) |
| Full | **40 (37–48)** | **35 (19–38)** | **17 (10–22)** | **21,156 (20,046–22,138)** |
| Full, evicted | **58 (47–68)** | **52 (25–58)** | **24 (14–29)** | **20,545 (20,292–21,533)** |

The goals are 1.2 times the p99 of the empty cluster, and 0.95 times its rate.

### Stalled requests

One token opens 5,000 connections to one of three nodes, and then neither reads nor writes. Meanwhile
another token saves, reads and lists a 3 MiB file, once a second. The goal is the caches plus 1 GiB: 1,536 MiB.

`go test ./test/acceptance -run '^$' -bench StalledRequests -benchtime 1x` ran once, over plain HTTP/1.1 on
two cores that also run the clients.

| Stalled requests | Peak RSS in MiB | That of the largest peer | The other token's slowest round, in s | Its median round |
|---|---|---|---|---|
| Range downloads of a 1 GiB file | 813 | 131 | 1.4 | 0.04 |
| Listings of 1,000 files with 8 kB of metadata | 687 | 409 | 1.5 | 1.2 |
| Uploads, after 3 MiB | 653 | 156 | 0.7 | 0.05 |
| Unfinished headers of 60 kB | 626 | 129 | 0.06 | 0.04 |
| Idle connections | 167 | 108 | 0.06 | 0.03 |

### Other goals

| Measure | Command, setup | Goal | Result |
|---|---|---|---|
| 5,000 reads of a 2 MiB file through 100 nodes | `NODES=100`, `pull 2`, B | at most 10 copies from a host | 4.5 (4.1–4.7) from the busiest, 107 in all. The median read takes 6 ms and the p99 1.6 s (1.5–2.0), with the load generator up to 0.5 s late. |
| 5,000 saves, 5,000 deletes and 20,000 reads a second of 16 KiB | `peak 600 417` on one of 12 hosts of 8 cores, and the same `bench` on the others; C | 10 minutes on 128 cores, no growing backlog | Held for 10 minutes on 96 cores: 18 million requests, none failed. The p99 of saves was 268–337 ms and of reads 187–281 ms, by generator, beside an `fsck` that ran most of the time. In the last 4 minutes, the index swung between 325,000 and 388,000 contents, of which 15,000 awaited their third replica. The largest RSS was 802 MiB. |

[Erasure coding](goals-dense-hosts.md#repair) has the rate of repair, and [Background work](#background-work-and-host-loss) the loss of a host.

## Background work and host loss

Encoding, repair, drains and rebalancing share each host's network, cores and disk with small saves. This page says how
they yield, and what clients see on separate machines while a host is destroyed and rebuilt.

### Three zones

Nine hosts and one client, each an AMD EPYC VM of 2 cores, were in three zones with a round trip of 2 ms between them. Disks were
limited to 400 MiB/s and 10,000 operations a second. The network is a tunnel that uses the hosts' cores, and processor speeds
differ by up to 2x.

[`scripts/zones.sh`](../scripts/zones.sh) runs 46 saves, 46 deletes and 184 reads a second of 16 KiB, and uploads 36 files of 32 MiB.
It then makes one host silent and erases its disk. For dedupvol that is the namespace leader's host. After an *outage* of 10 s,
which is also the `--dead-timeout`, the host returns empty and the rebuild begins.

MinIO is release 2025-01-20, with one drive on each host and its default parity. S3 requests go only to the surviving hosts and are
never retried. For dedupvol, half of the load uses the Go client with all hosts instead. Every answer was checked, the remaining
small files were read back at the end, and no small request failed on any system.

Times are the median (min–max) of three runs, in ms. The current build is e8d4cd1. ad0dd7d and MinIO ran earlier, on other VMs of the same kind.

| Phase | Measure | dedupvol | ad0dd7d | MinIO |
|---|---|---|---|---|
| Before | p99 of new saves | 33 (31–50) | 43 (42–43) | 63 (52–73) |
| | p99 of duplicates | 28 (24–32) | 33 (32–33) | 61 (47–66) |
| | p99 of reads | 23 (21–39) | 30 (30–31) | 38 (34–41) |
| Encoding | p99 of new saves | 33 (33–43) | | |
| | p99 of duplicates | 30 (24–33) | | |
| Outage, S3 | Longest save | 110 (107–117) | 2,018 (1,812–2,020) | 14,398 (14,262–14,522) |
| | p99 of reads | 35 (30–77) | 725 (631–872) | 16,232 (15,816–16,444) |
| | Longest read | 138 (103–184) | 938 (925–2,022) | 18,119 (16,963–18,458) |
| Outage, Go client | Longest save | 101 (85–126) | 1,464 (1,353–2,025) | |
| | Longest read | 178 (161–293) | 919 (839–927) | |
| Rebuild | p99 of new saves | **72 (64–90)** | 210 (175–493) | 2,900 (2,544–3,210) |
| | p99 of duplicates | **47 (40–49)** | 237 (184–469) | 3,505 (1,456–4,157) |
| | p99 of reads | 27 (26–33) | 150 (85–162) | 1,024 (1,019–1,042) |
| | Duration in s | 14 (13–14) | 2 (1–3) | 28 (26–32) |

The goal for the p99 of saves during background work is 1.5 times its value before. Encoding meets it, with 0.7 to 1.3 times. The rebuild
misses it, with **1.4 to 2.9** times for new saves and **1.5 to 1.8** for duplicates. Its slow saves are in its first 3 s, and no later one took more than 55 ms.
Drains and rebalancing are not measured.

A rebuild takes about seven times as long as that of ad0dd7d, which copies whole replicas and hardly yields.
MinIO's rebuild begins with the requests that queued up during the outage.

## Fault tests

Each check ran once, on commit 785a4ef. None found a lost file, a wrong or stale read, or an orphan.

| Check | Extent |
|---|---|
| `make soak`, spread over twelve 8-core VMs | 1,008 faults on 36 clusters of 4 to 14 hosts |
| Power cuts on five 2-core VMs | 23 cuts, 13 of them of all nodes, during 200 s of load. The cluster converged 4.8 s after the load. |
| `make test-unit RACE=1` | No data race |
| An [independent check of P1 to P6](promise-check.md), written by a model | Up to 22 hosts, with operator mistakes, encoding, extents, power cuts and the upgrades |

[Scale](#scale) has the storms, and the memory of a node with stalled requests. The extra memory of a node while 5 GiB are saved and
read was last measured on ad0dd7d: 61 to 202 MiB, against a goal of 256.

### Failed and slow hosts

Four nodes and `dedupvol bench mixed --size 512KiB` ran on one 8-core AMD EPYC VM, with default settings and the Go client.
Each figure is the median (min–max) of three runs on different VMs, or of six for a slow host. No request failed.
`make measure-faults` runs these benchmarks. The rate is 125 saves/s unless stated (`-save-rate 125 -storm-agents 1250`),
because at 500 the tenfold bursts of this load delay saves by 500 to 1,200 ms on such a VM without any fault.
The rows at 500 saves/s and the storms ran on 41adb78, and the others on 90bcfe5 with the discount of the scheduling delay.
The [journal](scale-measurements.md#replaced-runs) has the same measures for ad0dd7d.

| Measure | Goal | Result |
|---|---|---|
| Longest save in ms, with the namespace leader's host paused between bursts, at 500 saves/s | 300 | 206 (153–**457**) |
| The same, paused at the start of a burst | 300 | 225 (206–236) |
| The same at 500 saves/s | 300 | **765 (660–933)** |
| The same, killed between bursts, at 500 saves/s | 100 | 66 (52–**110**) |
| The same, killed at the start of a burst | 100 | 37 (29–**579**) |
| The same at 500 saves/s | 100 | **789 (574–1,034)** |
| p99 of saves over the usual, from 5 s after that host's fsyncs become 10 times slower | 2 | 0.9 (0.5–1.5) |
| The same, with 2 ms added each way between that host and its peers | 2 | 1.0 (0.7–**2.04**) |
| p99 of other duplicates over the usual, on the index shard of a storm of 1,250 agents in 1 s | 2 | 1.7 (1.4–1.8) |
| The same, with that shard's leader killed | 2 | **2.6 (2.6–6.0)** |

The slow host had its verdict within 5 s in all six runs that recorded it. The p99 of the last row is 16 to 37 ms, and the kernel
alone takes 12 to 16 ms to close the sockets of the killed process. The cause of the save of 579 ms was not traced.

A host that is cut off from its peers but still answers clients costs more, because the client hedges only after 500 ms. In one
run with 64 busy clients, the longest save took 624 ms, and the cluster converged 168 s after the fault. A stalled claim
holder of an 8 MiB file delays its waiters by 2.4 s.

### False suspicions

Early detection also reacts to hosts that are only late. These counts cover 30 s of duplicate saves in which no host fails.
Each is the median of three runs, and no run had a verdict of slow. A repair is one content that is copied or stored again.

| Disturbance | Saves | Elections | Repairs | Extra attempts of clients |
|---|---|---|---|---|
| 3,000 clients, and 4 busy processes for each core | 70,314 | 1 | 49 | 31 |
| Every 500 ms, a random host's peer delay changes to up to 100 ms | 6,594 | 0 | 0 | 69 |
| 500 ms apart, a random host pauses for up to 200 ms | 15,764 | 2 | 2 | 136 |
| The same, for up to 700 ms | 11,631 | 8 | 100 | 502 |
