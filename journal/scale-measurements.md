# Scale measurements

## The question that one VM leaves

Eight nodes on one 32-core VM reach 57% of the design peak and 28,000 batched saves a second. They
share one disk, one kernel and the cores with the load generator. That cannot show whether throughput
per host holds from 8 to 64 hosts, whether 128 cores hold the peak, nor how fast many disks repair one.

The answers, with their method, are in [Goals and figures](goals-scale.md#scale). Unless stated otherwise,
each figure here is from one run. The 32-core runs and the 20 million paths used 06f44e6,
and the design peak and the 8 one-core hosts 7fe94f9. The other results include the fixes to the split
rate and the ticker.

## A large cluster of slow hosts never split

| One-core hosts | Saves/s per host | Shards |
|---|---|---|
| 8 | 184–208 | 6 |
| 64, fixed split rate | 35–40 | 6, for all of the 90 s |
| 64, rate in proportion to shards per host | 87–93 after two minutes | 37 |

The leaders saturated at about 2,400 saves a second in all, below the split rate of 5,000, while 34
hosts held no replica. A lower constant would split small clusters too, where it only shrinks batches,
so the rate is lowered only from 12 hosts on. Splitting on a leader's queue delay would need no
constant, but would also split under a slow disk; it was not tried.

That leaves 47% of the rate of 8 hosts. The hosts were then at about 100% CPU, of which a profile of
one gave dedupvol 29%. Their network is a user-space tunnel on the same core. The likely causes of the
gap are 5 voters instead of 3, and fewer messages per packet with 63 peers; they were not separated.

## Queues fell behind

The guess was that one batch of 256 rows at a time is too slow. Eight nodes on a 32-core VM saved
300,000 paths in 11 s and deleted them in 8 s. The table has the index rows (90,000 entries, and the
refs not yet released) right after the last delete, in three alternating runs.

| Queue | Rows left | Refs released by then |
|---|---|---|
| Serial (87cc998) | 366,625; 374,081; 369,354 | 5–8% |
| One more batch for each second of the pass, up to 16 (06f44e6) | 333,656; 351,487; 330,181 | 13–20% |

The rates of the saves and deletes did not differ beyond their spread. The second commit also keeps
scans from crossing the tombstones of other shards; the two gains were not separated. At 38,000
deletes a second the outbox still grows. At the design peak it stayed under 5,000 rows.

## Claim renewals amplified an overload

A goroutine dump of a starved node showed 460 calls renewing claims beside 423 adding refs. Every save
with a declared hash started to renew after 400 ms, even a 16-byte one that held no claim. Such saves
no longer renew. The gain was not measured by itself; without an overload there is none.

## The Raft ticker woke idle nodes

The median idle node of 10 used 1.35% of a core, and that of 100, with no replica at all, 0.95%.
Stopping the 100 ms ticker while every replica is idle gave 0.85% and 0.65%, on a build that also had
other changes. Heartbeats, keepalives and two maintenance loops still wake a node each second.

## An empty shard could not merge

After a mass delete, two empty neighbors reported −7,221 and 7,221 rows. A split counts its right half
outside the log, so writes during the count are credited to the wrong half. The sum stays exact, but
the second shard was above the merge limit of 1,000 rows for good, and remained while six others merged.
Counting in the log would stall the shard for a scan of half a million rows. The balancer instead
checks a small counter by reading at most 1,001 rows (e7ed12f). That fix was not run at this scale, and
a shard's `row_count` in `status` remains an estimate that can be negative.

## Failures

- 400 processes on one 8-core VM did not become ready in 95 s. All had registered, but heartbeats timed
  out at a load average of 500. On 96 cores they were ready in 2 s.
- A pull of 16 MiB outlasted the 30 s after which idle connections close, and so counted no traffic.
  The script now refuses such a run.
- The first kill in a 60 s storm delayed no request. The script had chosen its victim 35 s earlier, and
  the leadership had presumably moved. It now looks the leader up just before the kill.

## Questions for the second round

One VM holds neither the write-ahead logs of 1,000 nodes nor separate cores for 64 busy hosts.

1. What does an idle node cost among 1,000, with the 6,400 shards of the design target?
2. Why does a host save half as much among 64 as among 8: 5 voters, lost batching, or the network?
3. Do memory and list pages meet their goals at 20 million paths, with one disk for each node?

The first question has its own entry, [idle-cost.md](idle-cost.md). The runs on a 32-core VM used
0b2cff6, and the others the changes up to c1524cc. A patch turned single changes off for comparison.

## Other saves in a storm

A second client process sent the same other saves, to separate the load generator from the store. Figures
are the p99 in ms of three alternating runs on a 32-core VM. Before the storm it was 9 to 14 ms.

| Variant | Other saves, in the storm's process | In their own process | Wait of the agents |
|---|---|---|---|
| The upload alone | 22; 13; 11 | 16; 12; 11 | |
| No limit | 149; 118; 138 | 136; 110; 113 | 166; 153; 148 |
| 64 commands in flight per key (a1097eb) | 42; 42; 46 | 29; 37; 26 | 184; 255; 196 |
| 16 | 38; 49; 41 | 26; 31; 19 | 477; 526; 359 |

So most of the delay was the shard's queue, and not the generator. A limit of 16 doubles the wait for
little gain. The limit also applied to the control shard, whose commands all have one key, until 0447921.

With the index leader killed, other saves had a p99 of 804, 833 and 961 ms. An election as soon as the
leader's host refuses connections (852d818) gave 214, 227 and 259 ms.

## Mass deletes and memory

Two clusters of 4 nodes shared a 32-core VM, saved 2 million paths and deleted 70%. The compactions and
the heap target were turned off together, so the cost of each is not separated. The clusters also split
differently, into 12 and 13 shards.

| | Off | Compactions (ec34e52) and heap target (e33357b) |
|---|---|---|
| RSS after the saves, MiB | 575–979 | 545–562 |
| Time of the saves, and of the deletes | 161 s, 51 s | 167 s, 67 s |
| Median page before the delete, in ms | 5 | 5 |
| Right after it, 8 s and 32 s later | 54, 16, 13 | 32, 8, 8 |

The guess that tombstones made the page slow at 20 million paths was mostly wrong. With the compactions it
took 123 ms instead of 132, and then fell with the number of shards, by about 6 ms each. A page asks the
emptied shards one after another, and each takes two round trips. Memory there fell from 624–830 MiB to
478–697.

In the runs above, half of the refs were still unreleased after the last delete. Releases read random
rows of the index, so no priority in the namespace's log would let them keep up. Deletes now wait while the
outbox is full (3c69763). Deleting 4 million paths then left 11,000 refs, but took 95 s instead of 60. Before,
the release took up to three more minutes.

## Messages per save

| One-core hosts | Saves/s per host | TCP segments/s per host | Context switches/s per host | Idle |
|---|---|---|---|---|
| 8, with commit-only appends | 195 | 6,800 | 16,000 | 14% |
| 8, without them (0b2cff6) | 212 | 7,400 | 17,400 | 16% |
| 8, with 5 voters | 172 | 7,300 | 18,000 | 17% |
| 64, with commit-only appends | 77 | 6,900 | 17,100 | 27% |
| 64, without them | 95 | 7,700 | 17,800 | 21% |
| 64, with 42 shards instead of 22 | 86 | 8,000 | 18,500 | 18% |

The segments include the tunnel's. Their rate hardly differs, so the saves follow the packets per save.
Only 22 of the 64 hosts led a shard, but more shards made the rate worse, because their batches are smaller.
A profile of one host had no peak: 20% of dedupvol's time applied entries, 13% was the Go runtime's monitor
thread, and 8% was in write calls. Sending each entry at once to only a quorum would save more messages,
at the price of waiting for its slowest member. It was not tried.

## Results of ad0dd7d that were not repeated

B is one 8-core VM, and C separate VMs. Results in bold missed their goal.

### Idle nodes

The goal is under 1% of a core and 100 MiB. Figures are the median node, with the maximum in
parentheses. The 1,000 nodes ran on 20 VMs of 8 cores (C), and their ranges cover the VMs' medians.

| Nodes | Shards | Command | % of a core | RSS in MiB | Bytes sent per second | Peer connections |
|---|---|---|---|---|---|---|
| 10 | 6 | `idle` | 0.17 (0.25–0.37) | 31–32 (34–41) | 385–397 (980) | 5 (11) |
| 100 | 6 | `idle` | 0.15 (0.38) | 29 (43) | 207 (1,020) | 1 (16) |
| 1,000 | 6 | `idle`, with `SETTLE_SECONDS=90` | 0.12–0.20 (0.82) | 34–36 (**123**) | 201–206 (1,040) | 1 (19) |
| 1,000 | 6,200 | `idle 6400` | **0.95–1.5 (5.7)** | **132–144 (279)** | 4,100 (24,600) | 35–40 (58) |

In the last row, nodes had 28 to 50 replicas, and about one shard a second still moved, split or merged.
That cluster was restarted with a build that skips the inventory audit.

### 20 million paths

`paths 20000000 20` on 10 hosts of 8 cores (C), with 3 voters and the load generator on one host. Paths
have about 80 bytes, files 16, and 70% are duplicates.

| Measure | 200,000 paths | 20 million paths | Goal |
|---|---|---|---|
| Batched saves per second while loading | 38,000 | 33,000 | |
| CPU per batched save, all nodes | 0.8 ms | 1.3 ms | |
| p99 of a new 16 KiB save, at a fifth of the design peak | 44–47 ms | 35–46 ms | at most 1.5x |
| The same for a duplicate | 33–37 ms | 27–39 ms | at most 1.5x |
| Median time of a page of 1,000 paths | 8 ms | **14 ms** | the same |
| RSS of the median node, and of the largest | 313, 380 MiB | **530, 697 MiB** | within the caches, 512 MiB |
| Namespace and index shards | 1 and 4 | 31 and 32 | |
| Replicas, leaders per node | 1–2, 0–2 | 19–20, 6–7 | |

Deleting the first 4 million paths then took 95 s, and all but 11,000 of their refs were released two
seconds later. Three minutes on, RSS was **613–720 MiB**. The page below starts before all deleted paths.

| Seconds after the delete | 0 | 30 | 60 | 120 | 180 |
|---|---|---|---|---|---|
| Median time of the page, in ms | **123** | **96** | **111** | **48** | **22** |
| Namespace shards | 40 | 40 | 40 | 30 | 25 |

### Causes

| Miss | Cause |
|---|---|
| The largest of 1,000 empty nodes | On two VMs, a node was still above 100 MiB 160 s after all had joined at once. A joining node calls its `--join` address and the control leader directly. |
| Idle nodes with 6,200 shards | Each of a node's 31 replicas has heartbeats every 3 s, and every node stores each change of the directory. One node's live heap was 31 MiB; most of its RSS was room for garbage. |
| Memory at 20 million paths | The live heap is 290 to 460 MiB. The collector needs 64 MiB more, plus the size of what it scans, and the runtime returns free pages slowly. |
| List pages | A page asks each emptied shard in turn, at about 6 ms each on that network. Those shards merge once their recorded results expire, after two to three minutes. Before the delete, the metadata was over five times the cache. |

## Replaced runs

These figures were in docs/ until the runs on e8d4cd1. They are from other VMs, whose speeds differ by up to 2x. Times are in ms.

| Measure | Earlier build | ad0dd7d |
|---|---|---|
| `storm 60`: p99 wait; p99 of other duplicates before, during | 12; 8, 13 | |
| `storm 60 30` | 10; 7, 12 | |
| `storm 1` | 296; 7, 161 | |
| `storm 1 0.2` | 235; 9, 364 | |
| Quiet cluster: p99 of new saves on 4 nodes, on 100 | 14, 67 (23–609) | 104 (57–182) on 100 |
| Saves/s per host among 8, among 64 (c9f98f4) | 450, 325 | |
| The design peak for 4.5 minutes: p99 of saves, of reads | 103–124, 72–103 | |
| 400 nodes with 7,300 shards on ten VMs: a leader for every shard; RSS of the median, the largest node | 46 s; 255 MiB, 2 GiB | |
| Longest save with the leader paused between bursts, at a burst | 170, 211 | 1,551, 985 |
| The same, killed | 50, 30 | 213, 250 |
| p99 over the usual with a slow disk, a slow network | 0.9, 1.2 | 3.3, 2.5 |
| The same beside a storm of 1,250, and with its leader killed | 1.3, 2.7 | 2.2, 44 |
| False suspicions under overload: elections, repairs, extra attempts | 2, 21, 42 | 2, 47, 11,196 |
| With delays of up to 100 ms | 0, 1, 24 | 0, 0, 76 |
| With pauses of up to 200 ms | 3, 17, 135 | 0, 0, 0 |
| With pauses of up to 700 ms | 8, 104, 479 | 3, 89, 227 |

Several new figures are worse, so both builds then ran alternately, twice on each of three VMs, under one load generator.

| p99 | 704c5f7 | e8d4cd1; for `mixed`, 90bcfe5 with the discount of the scheduling delay |
|---|---|---|
| Saves of `mixed --rate 125 --size 512KiB` | 49, 37; 32, 47; 26, 15 | 44, 73; 32, 42; 25, 15 |
| The same at 500 | 483, 778; 539, 851; 694, 543 | 910, 576; 678, 529; 416, 391 |
| Other duplicates during `storm 60` | 18, 18; 16, 17; 9, 10 | 34, 37; 22, 20; 10, 40 |

For `mixed`, the VMs explain the difference. The storm is worse. Two traced runs had one stall of 230 to 330 ms, after 40 to 46 s, with
I/O wait but no extra writes. A separate process then timed an fsync every 30 ms, and counted the layer's files. Its fsyncs took 80 to 160 ms in the
second before the two whole replicas disappeared, on each of three VMs. The file system is ext4 with `discard`. The encoding
no longer reads its fragments back, so it probably just ends earlier, within the storm. Unlinking two contiguous files of 256 MiB stalled an fsync
for only 17 ms. Truncating a blob in steps before its removal might spread the stall. It was not tried, because readers may have the file open.

The design peak was not repeated with 704c5f7, so its higher p99 is unexplained. An `fsck` took about 70 to 160 s in it, and was repeated throughout.

## 7,390 shards at rest

400 nodes on twelve 8-core VMs stored 225,280 paths with `--split-rows 100`, on e8d4cd1. Up to 33 of them were found slow at a time, and the fullest
had 354 replicas. All were then killed and started with the discount of the scheduling delay.

| Minutes after the start | 1 | 3 | 5 | 7 | 9 | 12 | 15 |
|---|---|---|---|---|---|---|---|
| % of a core, median node | 13.8 | 7.2 | 8.0 | 10.3 | 2.4 | 1.9 | 1.6 |
| Its RSS in MiB | 213 | 250 | 257 | 260 | 264 | 248 | 225 |
| Replicas on the emptiest and the fullest node | 43, 191 | 42, 157 | 41, 142 | 40, 134 | 40, 134 | 39, 134 | 38, 136 |

The second rise is probably the second audit. In the eighth minute, profiles of six nodes gave 22% of their time to the report of a heartbeat,
and 9% to the balancer. One node's live heap was 44 MiB, so most of the RSS is not live data. The shard count swung between 7,374 and 7,388
to the end. Why those shards do not settle, and why the fullest and the emptiest node do not converge, was not examined.

## Misses and their causes

| Miss | Cause |
|---|---|
| Other saves during a 1 s storm | The load generator's own 5,000 requests add 6 to 20 ms. The upload alone, on a disk that all nodes share, gives a p99 of 11–16 ms. The rest comes from the 200 ms in which thousands of waiters link. |
| Other saves when the index leader is killed | The shard stops for about 250 ms, a quarter of a 1 s run. If the host fails silently, it stops for 0.6 to 1.2 s. |
| Saves per host at 64 hosts | A save costs a third more CPU. Its probes, index calls and copies go to 63 peers instead of 7, so fewer share a write. [Halving the peer messages](messages-per-save.md) by larger Raft batches gained at most 6%. The ratio on a real network is not measured. |
| Repair on one core | Probably the tunnel too: the same test meets the goal with 8 cores. |
| The p99 on 100 quiet nodes | The 100 nodes share 8 cores, which the workload's bursts at ten times its rate saturate. They use four to five times the CPU of 4 nodes: shards have five voters instead of three, less is local or cached, and most messages wake a process. The ratio on separate hosts is not measured. |
| The first page after a mass delete | Probably the releases of the deleted files, which were still running on the same four cores. |

## Sizing guide
