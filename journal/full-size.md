# Where the time goes at full size

## e0dbde8 on 400 and 1,000 hosts

No load had run on more than 64 hosts, or with more than a few dozen shards. We wanted to know how small saves fare on the 400 hosts of the design, and what fails first.

100 VMs of 4 cores each ran four nodes and one load generator, an earlier program that the `fleet` workloads and `scripts/fleet.sh` have
replaced ([the commands](../docs/internals/benchmarking.md#many-machines)). Sixteen hosts made a zone. A fill with `--split-rows 20000` left 6.7 million paths in
1,530 shards, and all nodes then restarted with the defaults and an access log. Every read was checked, and none was wrong.

Each row is **one run**. Other tenants took a tenth of the VMs' time, and their network is a tunnel that runs on their own cores. The *limit* of a new save
is three bare round trips and two bare fsyncs, at the medians that the generators measured during that run. These percentiles omit the failed saves.

| Hosts | Saves/s | New save, p50 | Limit | p99 | Round trip, p99 | CPU of the nodes for a request | Failed saves |
|---|---|---|---|---|---|---|---|
| 400 | 46, the mean load | 19 ms | 7.6 ms | 89 ms | 19 ms | | 0 |
| 400 | 5,000, the design peak | 44 ms | 10.4 ms | 707 ms | 60 ms | 4.7 ms | 0 |
| 400 | 5,000 again | 28 ms | 7.0 ms | 519 ms | 30 ms | 4.6 ms | 0 |
| 400 | 5,000, with a zone cut off | 44 ms | 9.0 ms | 1,412 ms | 56 ms | | 0 |
| 400 | 15,000 | 1,121 ms | 26 ms | 24 s | 152 ms | 2.6 ms | **4.2%** |
| 1,000, on the same VMs | 5,000 | 206 ms | 28 ms | 11 s | 140 ms | 6.5 ms | **1.3%** |

The steps of the first run at the design peak, as means in ms:

| Request | All | `lookup` | `seal` or `probe` | `link` | `commit`, beside `link` | `resolve` | `open` |
|---|---|---|---|---|---|---|---|
| New save, typical | 39 | 6 | 11 | 19 | 14 | | |
| Its slowest 1% | 1,213 | 343 | 332 | 353 | 366 | | |
| Duplicate, typical | 34 | 4 | 8 | 19 | | | |
| Its slowest 1% | 1,104 | 183 | 356 | 506 | | | |
| Read, typical | 17 | | | | | 13 | 4 |
| Its slowest 1% | 646 | | | | | 463 | 175 |

| The machines' time in that run | Nodes | Kernel and tunnel outside them | Generators | Waiting for disks | Stolen | Idle |
|---|---|---|---|---|---|---|
| | 35% | 21% | 4% | 2% | 10% | 28% |

Within the nodes, system calls, futexes and the Go scheduler took about two fifths, and applying commands 8%. They wrote 847 MB/s to disk for 58 MB/s of new content.

**The slowest requests waited for one host.** In three runs, 47%, 56% and 49% of the requests over 50 ms waited longest for the same host of 400, mostly in `resolve`.
All sampled failures of the two overloaded runs were in the busiest project, so that host probably led its newest paths. Their shard had at most 2,700 requests a second,
which is below `--split-rate`, and no shard split in any run. Among 1,000 nodes it left some clients without an answer for 30 s. At 15,000 saves a second, the VMs were 7% idle
and logged 1,893 elections.

| Other phases on 400 hosts | Result |
|---|---|
| Fill of a new cluster, in batches of 200 | 39,000 files/s, where 16 hosts made 17,000. After a minute it had at most 18 namespace shards. |
| 97 jobs/s of 3 to 200 small files | p50 96 ms, p99 606 ms, on 70 cores |
| 230 saves/s with a mean of 11 MB, and three reads each | Small new saves: p50 38 ms, p99 561 ms. New files from 32 MiB: p50 1 s, p99 17 s. 78 cores, and 4.7 GB/s on the network. |
| 5,000 agents save one new 256 MiB layer in a minute | One upload. Duplicates: p50 26 ms, and a p99 of 111 to 763 ms in each 5 s after the first. |
| 2,000 agents read it at once | Half of the machines had finished after 12 s, 90% after 17 s, and the last after 34 s. Hashing and moving the bytes takes a calculated 7 s of all cores. |
| All nodes are killed and restarted | Half were ready after 1.9 s, 90% after 2.3 s, and the last after 3.3 s. |
| 600 nodes join | All were ready within 5 s. |

Without any fault, `status` was unhealthy for most of the first 14 minutes, and each minute at the design peak logged about 400 elections, 400 snapshots and 400 timeouts
of the watermark. Up to 16 nodes in a phase found themselves slow.

## The same on one machine

`scripts/local-fleet.sh` has three presets. *New* is the code up to the commit "Record the full-size run and the cost of a request", with five voters. Old and new alternated for `large`, on a
32-core VM that lost 5 to 20% of its time to other tenants. For `small` they ran side by side, on a busy machine.

| Preset | Code | New save, p50 in ms | p99 | CPU for a request, ms | Context switches | Frames | fsyncs | Disk bytes for a new byte |
|---|---|---|---|---|---|---|---|---|
| `large`: 100 nodes, 650 to 690 shards, 500 saves/s | e0dbde8 | 41; 123; 58 | 116; 1,068; 219 | 8.0; 8.7; 8.5 | 148 | | | 10.9 |
| | New | 13; 19; 8 | 38; 72; 145 | 4.8; 5.0; 4.9 | 64 | 14.6 | 2.5 | 10.9 |
| `small`: 12 nodes on 4 cores, 500 shards, 60 saves/s | e0dbde8 | 11; 17; 15 | 53; 195; 112 | 7.2; 8.2; 7.9 | 174 | 30 | 5.1 | 12.5 |
| | New | 8; 9; 10 | 33; 48; 50 | 4.9; 4.9; 5.0 | 81 | 16.2 | 3.6 | 11.0 |
| `hot`: 24 nodes with a core each, 500 shards, 1,000 saves/s | e0dbde8 | 12 | 110 | 2.9 | 49 | | | 8.7 |

Single figures are medians, and `hot` is one run. e0dbde8 has no counters, so its frames and fsyncs are from one run of the commit that added them.

The CPU time of a request is no constant: it falls as a node gets busier, since more messages share a wakeup. A node of `large` gets 30 requests a second, one at the design peak 75, and one of `hot` 250.
In `hot`, 40% of the requests over 50 ms waited longest for one host, as at full size. In `large` it was 7 to 9%.

A temporary counter showed which calls the new code makes for each request, on 24 nodes at 100 saves a second:

| Call | Count | Call | Count |
|---|---|---|---|
| Resolve a path, with two witnesses each | 0.67 | Acquire refs; release refs | 0.16; 0.16 |
| Stale lookup in the index, mostly for reads | 0.58 | Linearizable lookup, with two witnesses each | 0.15 |
| Read a block | 0.43 | `Commit`; `Relist` | 0.10; 0.10 |
| Link; unlink | 0.19; 0.21 | Send a blob; probe one | 0.21; 0.20 |

## The question for separate machines

On one machine, the nodes share their cores and their disk, and a message costs no more than a wakeup. That leaves two questions.

1. Do `scripts/fleet.sh` and the `fleet` workloads repeat the run above on separate machines, with nothing else?
2. With a core for each node and the load of the design peak on each core, how do the latencies over their limits, the CPU time and the disk bytes of the present code compare with e0dbde8's?
   Does one host still hold up the slow requests, and what happens at three times that load?

A save involves about 15 hosts. With 96 nodes, those seldom coincide and a link seldom carries two frames at once, as with 400. So 24 VMs of 4 cores suffice. With `--projects 6`,
their busiest project gets the 450 saves a second that it had at full size.

## 96 hosts: e0dbde8 against the new code

*New* is the code up to the commit "Let the followers of a hot shard serve its reads", with five voters. Both ran on the same 24 VMs, in six zones, through `scripts/fleet.sh`. Each had 1.6 million paths
in 400 shards, and its own data, and they alternated with a restart 20 s before each run at the peak. The pool had 5,000 contents. The whole took 20 minutes and 33 core-hours.

The scripts repeat the run: with e0dbde8 they measured the same 5 ms for a request and 14 disk bytes for a new byte as at full size. No request failed in any phase, and no read was wrong. The clients retried
refusals for up to 30 s, which counts in the latencies. Other tenants took 4 to 11% of the VMs' time, unevenly.

| Load | Code | New save, p50 in ms | Over the limit | p99 in ms | Over a round trip's | CPU for a request, ms | Disk bytes for a new byte | Elections |
|---|---|---|---|---|---|---|---|---|
| The design peak for each core: 1,200 saves/s, three runs of 55 s | e0dbde8 | 33; 47; 46 | 2.7; 3.3; 3.5 | 257; 438; 267 | 11; 14; 10 | 4.9; 5.0; 5.1 | 15; 14; 17 | 8; 11; 25 |
| | New | 17; 31; 21 | 2.0; 2.7; 2.1 | 52; **1,328**; 157 | 5.5; **20**; 5.9 | 3.1; 3.7; 3.3 | 11; 11; 14 | 6; 42; 22 |
| | Goal | | 2 | 150 | 3 | 1.5 | 6 | 0 |
| The same in 6 projects, one run of 40 s | e0dbde8 | 64 | 6.8 | 289 | 17 | 3.6 | 15 | 4 |
| | New | 29 | 2.5 | 262 | 9.6 | 2.9 | 19 | 18 |
| 3,600 saves/s, one run of 35 s | e0dbde8 | 567 | 16 | 2,223 | 45 | 2.1 | 9 | 44 |
| | New | 131 | 5.0 | 705 | 16 | 1.8 | 10 | 41 |

The p50 is near its goal, and the others are missed. The limits of the runs at the peak were 12 to 14 ms for e0dbde8, and 9 to 12 for the new code, which leaves the machines more time.

| Steps at the peak, mean ms of the three runs | All | `lookup` | `seal` | `link` | `commit`, beside `link` | `resolve` | `open` |
|---|---|---|---|---|---|---|---|
| e0dbde8: new save, typical | 29; 42; 41 | 5; 7; 7 | 9; 13; 12 | 13; 18; 17 | 11; 16; 16 | | |
| New: the same | 16; 28; 19 | 3; 4; 3 | 4; 7; 5 | 7; 13; 8 | 7; 13; 9 | | |
| e0dbde8: its slowest 1% | 395; 519; 305 | 86; 114; 68 | 76; 87; 60 | 112; 128; 103 | 167; 249; 114 | | |
| New: the same | 60; 1,548; 193 | 12; 220; 44 | 11; 211; 29 | 22; 829; 58 | 27; 391; 88 | | |
| e0dbde8: read, typical | 11; 16; 15 | | | | | 8; 12; 11 | 2; 3; 3 |
| New: the same | 5; 11; 6 | | | | | 4; 8; 4 | 1; 3; 2 |

| The machines' time at the peak, mean | Nodes | Kernel and tunnel outside them | Generators | Waiting for disks | Stolen | Idle |
|---|---|---|---|---|---|---|
| e0dbde8 | 38% | 25% | 6% | 4% | 6% | 22% |
| New | 25% | 18% | 6% | 4% | 7% | 40% |

In the first run, a request of the new code took 11.2 frames, 0.46 log entries, 1.7 fsyncs and 46 context switches; e0dbde8 had 103 switches. It wrote 10.2 kB of log and 9.0 kB of blobs, for 1.9 kB of new content.
Three replicas are 5.6 kB of that, and the rest is probably the zeros that are written ahead of small batches. A sync of the log writes whole blocks of 4 KiB, so the goal of 6 needs far fewer of them.

**Why the last were last.** In the new code's second run, the VMs lost the most time to other tenants, and the p99 of a bare round trip was 67 ms instead of 9 and 26. Three hosts of one VM were the slowest peer of at least 27% of the requests
over 50 ms. Leaders refused 6,534 requests, heartbeats rose from 0.07 to 1.0 for a request, and only two hosts found themselves slow. That VM was probably starved, and kept its leaders. We cannot tell whether e0dbde8 would have fared
better, since its runs had no such noise. In 6 projects, one host still held up 70% of the slow requests, against 92%, but there were a quarter as many of those. The cluster made 4 splits in those 40 s, against 1.

**The fill became slower:** 18,100 files/s against 22,500, with a p99 of 5.1 s for a batch against 2.0 s, in one run each. The new code split twice as often, had 541 elections against 269, and logged 2,268 saves with an unknown outcome, which
the clients repeated. We did not find out whether the refusals or the handovers are the cause. In both, two leaders held up about half of the batches, in `link`.

| Other phases of the new code, one short run each | Result |
|---|---|
| 25 jobs/s | p50 83 ms, p99 247 ms, on 9 cores |
| 55 saves/s of `fleet-artifacts` | Small new saves: p50 38 ms, p99 272 ms. New files from 32 MiB: p50 1.1 s, p99 5.4 s. |
| 408 agents save one new 256 MiB layer in 20 s | One upload, of about 5 s. Afterwards a p99 of 49 to 69 ms in each 5 s. |
| 240 agents read it at once | Half of the machines had finished after 5.6 s, 90% after 6.6 s, and the last after 7.4 s. |

The new code has not run on 400 or 1,000 hosts, nor with a zone cut off.

## 96 hosts again: the fill and a lost zone

Routers have since stopped refusing second attempts, their limits have a higher minimum, and the namespace splits under a fill. Does that end the slower fill? Does `status` stay healthy
without a fault, and what happens when a zone is cut off, or at six times the peak? Each needs many routers on separate cores, so the set-up is the same.

The code is that of the commit "Allow one election timeout after a blocked leader at version 4". Each fill was of a new cluster and lasted 50 s, and the two versions alternated twice.

| Fill | e0dbde8 | New |
|---|---|---|
| Files a second | 26,100; 23,700 | 22,500; 22,600 |
| p99 of a batch, s | 2.2; 2.0 | 2.8; 3.9 |
| Namespace shards at the end | 28; 18 | 121; 132 |
| Elections; snapshots | 181; 210 and 169; 197 | 438; 512 and 416; 339 |
| CPU for a batch, ms | 325; 315 | 366; 371 |
| `status` right afterwards | `content_misplaced` twice | Healthy twice |

The saves with an unknown outcome are gone, but **the fill is still 5 to 14% slower.** The new code writes the third replica during the save, and splits and moves over twice as much. Three hosts
still held up about half or more of the batches, mostly in `link`. After the second fill, one node had 64 replicas against a median of 11, and a minute later 17.

The other phases ran once each, on the new code only, after the second fill.

| Load | New save, p50 in ms | Over the limit | p99 in ms | Over a round trip's | CPU for a request, ms | Elections | Failed saves |
|---|---|---|---|---|---|---|---|
| The design peak for each core, 40 s | 19 | 2.0 | 86 | 5.5 | 3.0 | 7 | 0 |
| The same from five zones; the sixth is cut off after about 10 s | 23 | 2.3 | 145 | 5.9 | | 76 | 0 |
| Six times the peak, 25 s | 4,625 | 89 | 25,395 | 53 | 2.1 | 379 | 33 of 181,116 |

At the peak, the machines were 43% idle, the nodes wrote 10 bytes for a new byte, and three hosts of one VM were the slowest peer of 47% of the 2,999 requests over 50 ms. `status` named the lost zone as
`zone_unreachable`, and was healthy again within about 30 s of its return.

**Overload is not solved.** The machines were 3% idle. Routers refused 107,037 requests, the clients repeated them for up to 30 s, and 28,877 saves were logged with an unknown outcome. Most
elections followed a timeout or a lost quorum. The limits in the routers protect one leader, but here every node lacked processor time, which probably needs refusals at the coordinators' admission.

## 96 hosts with six voters

Shards now have six voters, large files are coded during their upload, pull storms use relays, and coordinators [refuse an overload](overload.md). What does each of
those do on separate machines, and what must be fixed before a run on 400 hosts? The set-up is the same.

A second run asks whether the faster moves spread a fill, and whether [stripes](hot-ranges.md) give one prefix four times the rate of one leader.

| One run each | Five voters, above | Six voters | With stripes, faster moves and the chain of witnesses |
|---|---|---|---|
| Fill, files a second | 22,500 | 16,400 | 15,400 |
| Replicas on a node after it: least, median, most | Median 11, most 64 | 1, 7, 48 | 8, 10, 14 |
| Design peak: p50 of a new save over the limit; p99 over a round trip's | 2.0; 5.5 | 1.9; 5.9 | 2.0; 6.3 |
| CPU for a request, ms; frames | 3.0; 11.2 | 3.7; 14.7 | 3.5; 12.4 |
| Time lost to other tenants at the peak | | 5% | 8% |

**The fill became slower.** At first the halves of each split stayed on six hosts, which saturated as followers ([the causes](quick-spread.md)). Once they spread, the machines were only 14% idle, at 2.6 ms
for a file and 2,435 frames for a batch, of which 420 were pings for late calls. Those led to [the backoff](slow-cluster-backoff.md). [Stripes](stripes.md) has the run with one prefix.

## 400 and 1,000 hosts with six voters

No run of version 5 has had more than 96 hosts. Which goals does it meet on the set-up of the first run, does `status` stay healthy there without a fault, and what is the next limit?
Only 400 cores give the busiest project its real load, and the watermark its 1,500 shards.

The code is that of the commit "Record the cost of reading a tree, and the checks of its access". A fill of two minutes left 5.6 million paths in 1,370 shards, and all nodes then restarted with the defaults.
**Other tenants took 14 to 16% of the VMs' time**, against 10% in the run of e0dbde8, which was on other VMs. No read was wrong. Each row is one run, and a failed save counts as infinitely slow.

| Saves/s | New save, p50 in ms | Limit | Over it | p99 in ms | Round trip, p99 | Over it | CPU for a request, ms | Disk bytes for a new byte | Elections | Failed saves |
|---|---|---|---|---|---|---|---|---|---|---|
| 5,000, the design peak, 60 s | 42 | 16.3 | 2.6 | 503 | 62 | 8.2 | 3.4 | 13 | 256 | 0 |
| The same again | 37 | 15.0 | 2.5 | 374 | 52 | 7.2 | 3.4 | 15 | 141 | 0 |
| The same for 45 s; a zone is cut off after about 23 s | 42 | 15.8 | 2.6 | 421 | 62 | 6.8 | | | 140 | 0 |
| 15,000, 40 s | 842 | 62 | 14 | 29,000 | 339 | 86 | 2.2 | 10 | 671 | **0.5%** |
| Goal at the design peak | | | 2 | 150 | | 3 | 1.5 | 6 | 0 | 0 |

| Steps of the second run, mean ms | All | `lookup` | `seal` or `probe` | `link` | `commit`, beside `link` | `resolve` | `open` |
|---|---|---|---|---|---|---|---|
| New save, typical | 34 | 5 | 8 | 16 | 16 | | |
| Its slowest 1% | 543 | 116 | 95 | 199 | 193 | | |
| Duplicate with a body, typical | 29 | 4 | 6 | 18 | | | |
| Its slowest 1% | 501 | 41 | 109 | 300 | | | |
| Read, typical | 14 | | | | | 12 | 1 |
| Its slowest 1% | 246 | | | | | 193 | 46 |

| The machines' time in that run | Nodes | Kernel and tunnel outside them | Generators | Waiting for disks | Stolen | Idle |
|---|---|---|---|---|---|---|
| | 26% | 18% | 5% | 5% | 14% | 32% |

**Why the last were last.** The hot host is gone: none held up more than 3% of the requests over 50 ms, against about half with e0dbde8. The tail is spread over all steps and hosts, as it would be if it came from the
VMs' stolen time, in which a bare round trip and a bare fsync both had a p99 near 50 ms. A save waits for about four round trips and two fsyncs in a row, and its leader cannot be hedged. We did not measure
that connection directly. A request still takes 12.4 frames, 1.9 fsyncs and 44 context switches, and [no single cost](request-wakeups.md) is large.

At 15,000 saves a second the machines were 6% idle. They acknowledged about 13,000 a second throughout, and refused the rest, with a p99 of 0.5 to 2 s. Of the 447 elections in the measured 32 s, 91 followed a timeout, and most others
were handovers. So the capacity is below that goal, and refusals do not yet prevent all elections.

| Other phases | Result |
|---|---|
| Fill of a new cluster, with the default flags | 37,000 files/s over the first minute, and 55,000 in its second half, against e0dbde8's 39,000. The p99 of a batch was 20 s, and 31,884 saves were logged with an unknown outcome and repeated. |
| All nodes are killed and restarted | The first machine's were ready after about 3 s, twice. |
| `status` without a fault | Healthy in six samples. It had `voters_misplaced` seconds after `init`, and `content_degraded` right after the second fill and 20 s after the restart. It never had `content_misplaced` or `cleanup_failing`. |

Timeouts of the watermark were still logged, about 150 in a minute.

The phases with large files and with 1,000 nodes ran too, but we released the machines before we noticed that only 2 of their 100 reports had been copied. They are not used here.

## 400 and 1,000 hosts again

This run repeats the phases whose reports were lost. It also asks whether the growing delay before a slow node's recovery ends the elections, and whether 400 hosts keep every acknowledged file
through a real power cut at the peak, with two hosts absent afterwards.

The code is that of the commit "Cache the classes of an index shard", with 4.5 million paths in 1,120 shards. Other tenants took 14 to 16% of the VMs' time again. No read was wrong, no request failed, and each row is one run.

| Load | New small save, p50 in ms | Over the limit | p99 in ms | Over a round trip's | CPU for a request, ms | Elections |
|---|---|---|---|---|---|---|
| The design peak on 400 hosts, 60 s | 44 | 2.5 | 545 | 8.2 | 3.6 | 142 |
| 230 saves/s of `fleet-artifacts`, 35 s | 90 | 4.1 | 876 | 8.7 | | 92 |
| The design peak on 1,000 nodes of the same VMs, 40 s | 211 | 5.0 | **8,214** | 38 | 6.0 | 296 in 32 s |

**The delay did not end the elections.** Twenty-five nodes became slow in that minute, and 12 recovered. The peak wrote 17 disk bytes for a new byte, probably with the compactions of the phases before it.

**1,000 nodes no longer fail saves, but are overloaded.** Each has 0.4 of a core. The machines were 12% idle, a request took 18 frames and 6 ms, and the clients repeated the refused ones.

| Other phases on 400 hosts | Result |
|---|---|
| New files from 32 MiB, in `fleet-artifacts` | p50 1.7 s and p99 8.5 s, against e0dbde8's 1 s and 17 s. The nodes wrote 1.8 bytes for a new byte. |
| 2,000 agents read one 256 MiB layer at once | Half of the machines had finished after 7.7 s, 90% after 10.0 s, and the last after 16.2 s. e0dbde8 took 12, 17 and 34 s, and the goal is 12. We did not find out why the last was last. |
| A power cut of all VMs at the peak, which drops unsynced writes. Two hosts in two zones then stay absent. | The other nodes needed no operator, and on the 99 machines that were timed they were ready within 6 s. 200 further writers had recorded 15,296 acknowledged files of 1 kB to 5 MB, and all were read back intact. |
| `status` without a fault | `cleanup_failing` right after the fill and 35 s later, and `shards_degraded` in the first of those. We did not keep their messages. It was healthy in the five later samples. |

The power cut also took the token file of `fleet.sh` on the first machine, which now syncs it. That machine's 148 files were therefore read only after the two hosts had returned.

**The next limit is the cost of a message.** At the peak, the kernel and the tunnel take 70% as much time as the nodes do, and both follow the 12 frames and 2 fsyncs of a request. Calls by destination host, and
small content in its index shard, are the designs that are not built yet.

## 96 hosts with offers

Small bodies now go straight to the voters of their index shard, a notice hedges a late `Commit`, Raft's replies share a connection, and the watermark rises once a minute. Each of those aims at a tail or at a
cost of the kernel that one machine does not have. What do they gain together on separate machines, against the code of the last run, and what must be fixed before 400 hosts?

The set-up is that of the earlier runs on 96 hosts. *Before* is c95e3883, and *new* the commit "Answer the first lookup of a staggered batch at once". **They did not alternate:** an error of our script let the new nodes join the old
cluster, so the old code ran twice and then the new, on the same VMs. Other tenants took 2 to 4% of the time at the peak. No request failed.

| | Before | New |
|---|---|---|
| Fill, files a second; CPU for a file, ms | 25,800; 1.7 | 34,000; 1.2 |
| New save, p50 in ms; over the limit | 18.1; 1.9 and 16.4; 2.0 | 12.7; 1.7 and 13.2; 1.7 |
| Its p99 in ms; over a round trip's | 46; 6.6 and 166; 8.2 | 46; 4.7 and 38; 6.2 |
| CPU for a request, ms; frames; fsyncs | 3.0; 10.9 to 11.7; 2.0 | 2.9 to 3.0; 10.9 to 11.3; 2.0 |
| Elections in the measured 36 s | 1; 24 | 18; 0 |

The offers save one round trip, and no processor time. The 18 elections were handovers that followed the restart.

## 400 and 1,000 hosts with offers

The same code, with its later fixes, now runs at full size. Do the offers shorten the tail there? Do the new rules for [slow hosts](slow-hosts.md#noisy-neighbors) and for
[the watermark](bugs/watermark-rose-in-every-epoch.md) end the elections and `cleanup_failing`? Does the [limit on large transfers](small-beside-large.md) protect small saves, and do 15,000 saves a second pass?

The code is that of the commit "Apply a background request as one entry again", with 6.4 million paths in 1,540 shards. The peak began 50 s after a restart. No read was wrong, and each row is one run.

| Load | New small save, p50 in ms | Limit | Over it | p99 | Round trip, p99 | Over that | CPU for a request, ms | Disk bytes for a new byte | Elections | Failed saves |
|---|---|---|---|---|---|---|---|---|---|---|
| The design peak, 60 s | 26 | 11.3 | 2.3 | 430 | 62 | 7.0 | 3.2 | 14 | 131 | 0 |
| Again | 22 | 10.4 | 2.2 | 272 | 43 | 6.3 | 3.1 | 16 | 86 | 0 |
| With a zone cut off for about the last 30 of 45 s | 38 | 15.2 | 2.5 | **1,652** | 157 | 10.6 | | | 195 | 0 |
| 15,000 saves/s, 40 s | 691 | 54 | 13 | 13,200 | 198 | 67 | 2.0 | 10 | 370 | 200 of 600,310 |
| 230 saves/s of `fleet-artifacts`, 35 s | 77 | 18.5 | 4.1 | 705 | 107 | 6.6 | | 2.0 | 72 | 0 |
| The design peak on 1,000 nodes of the same VMs, 40 s | 77 | 22 | 3.4 | 1,685 | 134 | 12.6 | 5.3 | 15 | 410 | 0 |

| Steps of the second run, mean ms | All | `offer` | `lookup` | `seal` or `probe` | `link` | `commit`, beside `link` | `resolve` | `open` |
|---|---|---|---|---|---|---|---|---|
| New save, typical | 20 | 5 | 1 | 1 | 10 | 11 | | |
| Its slowest 1% | 522 | 79 | 34 | 39 | 331 | 103 | | |
| Duplicate with a body, typical | 14 | 2 | 0 | 2 | 10 | | | |
| Its slowest 1% | 506 | 47 | 11 | 61 | 363 | | | |
| Read, typical | 9 | | | | | | 7 | 1 |
| Its slowest 1% | 284 | | | | | | 239 | 41 |

| The machines' time in that run | Nodes | Kernel and tunnel outside them | Generators | Waiting for disks | Stolen | Idle |
|---|---|---|---|---|---|---|
| | 23% | 18% | 5% | 4% | 11% | 39% |

**Why the last were last.** Other tenants took 7 to 9% of the median VM's time, and up to 59% of one's. The 20 VMs that lost the most were the slowest peer of 46 and 49% of the requests over 50 ms, and the better half of 30 and 29%. A VM's
stolen time and its count of such requests have a correlation of 0.7. Two thirds of the slowest saves' time is now in `link`, at the one leader that no hedge can replace.

**The elections remain.** The two runs had 13 and 9 slow verdicts. Of the 135 in all phases, 106 were about the processor, and three of the four VMs with the most had lost 36 to 59% of their time in one of those runs.
`status` was healthy in every sample without a fault, except for one lagging voter right after the fill. The warnings that we kept, the last 300 of each VM, have no timeout of the watermark.

**The lost zone was worse than in the last run,** which had a p99 of 421 ms. The bare round trip was slower too, and one VM lost 71% of its time. We do not know how much the offers contribute, whose hosts are fixed by the content.

| Other phases | Result |
|---|---|
| Fill, with `--split-rows 20000` | 77,000 files/s over 80 s, and 99,000 in the last 20 s of its first minute, at 1.7 ms of CPU a file. A quarter of the cores were idle. The 31,884 unknown outcomes of the last run are gone. |
| 2,000 agents read one 256 MiB layer at once | Half of the machines had finished after 6.1 s, 90% after 7.4 s, and the last after 14.2 s. |
| New files from 32 MiB, in `fleet-artifacts` | p50 1.4 s, p99 5.8 s |
| Replicas on a node | The median was 25, but at least one node had none in every sample. [The cause](placement-groups.md#nodes-without-a-replica) was found later. |

**The next limit is the namespace leader's host for the tail, and wakeups for the cost.** [The goals](goals-full-size.md) lists what was built against each.

## The final code beside e0dbde8

So far e0dbde8 and version 5 have run at full size only on different VMs, whose noise differs as much as the versions do. How do they compare when they alternate on the same 100 VMs? Does the
[quicker verdict on a starved node](stolen-time.md) shorten the tail? Is every file that the fill and the later phases had acknowledged readable after a power cut at the peak, when a whole zone then stays
absent? And what do one prefix and twice the capacity get, which no run has measured at this size?

The code is db13a168. Each version filled its own cluster, e0dbde8 to 4.5 million paths in 985 shards, and version 5 to 5.1 million in 1,200. *Slower verdict* is db13a168 with the commit "Find a starved processor within
seconds" reverted, on the same data. The builds alternated, and each run of 60 s began about 45 s after a restart. The whole took 47 minutes and 310 core-hours.
**Other tenants took only 3 to 5% of the VMs' time,** against 11% in the last run, so compare only within this section. No request failed at the peak, and no read was wrong in any phase.

| The design peak, three runs | New save, p50 in ms | Limit | Over it | p99 in ms | Round trip, p99 | Over that | CPU for a request, ms | Disk bytes for a new byte | Elections |
|---|---|---|---|---|---|---|---|---|---|
| e0dbde8 | 33; 27; 28 | 11.0; 9.6; 9.3 | 3.0; 2.9; 3.0 | 602; 307; 1,007 | 34; 28; 45 | 18; 11; 22 | 4.7; 4.6; 4.5 | 15; 19; 19 | 239; 56; 144 |
| Slower verdict | 15; 15; 15 | 8.3; 8.0; 7.9 | 1.9; 1.9; 1.8 | 224; 153; 405 | 30; 19; 54 | 7.5; 8.2; 7.5 | 3.1; 3.1; 3.0 | 15; 15; 14 | 23; 32; 40 |
| **Final** | 15; 15; 16 | 8.3; 8.1; 8.4 | 1.9; 1.9; 1.9 | **123; 228; 107** | 22; 42; 25 | 5.6; 5.5; 4.3 | 3.1; 3.1; 3.0 | 13; 16; 14 | 50; 146; 67 |
| Goal | | | 2 | 150 | | 3 | 1.5 | 6 | 0 |

The quicker verdict by itself lowers the p99 from about 7.7 round trips' to 5.1, and doubles to quadruples the elections. In milliseconds the two ranges overlap.

| Steps of the final code's worst run, mean ms | All | `offer` | `lookup` | `seal` or `probe` | `link` | `commit`, beside `link` | `resolve` | `open` |
|---|---|---|---|---|---|---|---|---|
| New save, typical | 14 | 3 | 1 | 1 | 7 | 8 | | |
| Its slowest 1% | 321 | 66 | 25 | 40 | 151 | 90 | | |
| Duplicate with a body, typical | 11 | 2 | 0 | 1 | 7 | | | |
| Its slowest 1% | 283 | 50 | 12 | 43 | 166 | | | |
| Read, typical | 7 | | | | | | 5 | 1 |
| Its slowest 1% | 182 | | | | | | 111 | 65 |

| The machines' time in the second runs | Nodes | Kernel and tunnel outside them | Generators | Waiting for disks | Stolen | Idle |
|---|---|---|---|---|---|---|
| e0dbde8 | 34% | 24% | 5% | 4% | 4% | 29% |
| Final | 23% | 19% | 5% | 4% | 5% | 44% |

**Why the last were last.** The median VM lost 1 to 2% of its time, and the worst 56 to 66%. The ten worst sent 37, 81 and 64% of the saves over 150 ms, and a generator calls only the nodes of its own VM. The p99 of all saves,
duplicates included, was 112, 206 and 95 ms, and without those ten generators 90, 69 and 57. No host was the slowest peer of more than 6% of the requests over 50 ms. With e0dbde8, one was for 21% in the first run.

| One run each | e0dbde8 | Final |
|---|---|---|
| A zone is cut off for about the last 28 of 45 s: p99 of new saves in ms; over a round trip's | 794; 18 | 121; 4.9 |
| 15,000 saves/s for 35 s: failed saves; p99 of new ones; elections | 5.1%; infinite; 1,096 | 79 of 524,713; 11 s; **1,860** |
| 8,000 new saves/s under one prefix for 25 s: p50; p99 in ms | 484; 4,625 | 16; 705, and 97 to 163 in each 5 s after the first |
| The design peak on 1,000 nodes, 50 s after 600 had joined: failed saves; p50 and p99 of new ones in ms | 3 of 199,991; 313 and 20,400 | None; 60 and 2,310 |
| The same: p99 over a round trip's; CPU for a request in ms | 198; 6.9 | 49; 4.0 |
| Fill with `--split-rows 20000`: files/s; failed batches | 26,000; 88 of 22,233 | 57,000, and 70,000 in the last 20 s of its first minute; none |

The fill logged 23,892 saves with an unknown outcome again, which the clients repeated. Both versions filled about 30% more slowly than on earlier VMs, so we did not look for a cause in the code. e0dbde8 served 7,300 of the 8,000 saves
under one prefix. Four times that, 29,000 new files a second, would need more than the 400 cores at the measured 11 ms each.

**The quicker verdict costs most where all nodes are short of cores.** At 15,000 saves a second it gave 225 verdicts, and nine in ten elections were handovers. On 1,000 nodes it gave 542 in 40 s, with 1,682 elections, against
410 elections and a p99 of 1.7 s in the last run, on other VMs. We did not run the slower verdict in those phases, so we do not know whether the handovers help or harm there.

| Final code only | Result |
|---|---|
| 30,000 saves/s for 25 s | It answered 69,000 requests a second, 20,000 of them saves, against 82,000 and 14,000 at half that load. A refusal had a p99 of 0.4 to 2.6 s, 1.1% of the saves failed after 30 s of retries, and there were 1,023 elections. |
| 230 saves/s of `fleet-artifacts`, 30 s | Small new saves: p50 45 ms, p99 567 ms, which is 8.2 round trips'. New files from 32 MiB: p50 1.1 s, p99 5.0 s. |
| 2,000 agents read one 256 MiB layer at once | Half of the machines had finished after 6.1 s, 90% after 7.8 s, and the last after 12.1 s. |
| A power cut of all VMs at the peak, which drops unsynced writes. One zone of 16 hosts then stays absent. | The other machines were ready after 3.6 to 7.5 s, with no operator. Their generators read back **all 6,103,573 files** that any `fleet` phase had saved and not deleted, and found all 2,172,858 deleted ones absent. |
| The same check on 1,000 nodes, for the absent zone's generators and the last phase | 294,111 files were intact, and 241,641 deleted ones absent. |
| `status` without a fault | Healthy in all samples |

**The next limit is the processor time of a request.** The tail at the peak now comes mostly from clients on starved VMs, which no change in the cluster can help. At 15,000 saves a second the machines are 7% idle, and the kernel
and the tunnel take three quarters as much as the nodes. Both follow the 11 frames, 1.8 fsyncs and 44 context switches of a request. [The goals](goals-full-size.md) lists what was built against them.
