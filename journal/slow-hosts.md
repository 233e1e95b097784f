# Slow hosts

## Problem

A host whose fsync takes 5 ms instead of 0.5 trips no timeout. As a leader it slows every save, and as a holder of new
blobs half of the new ones on four nodes. The goal is a p99 of at most twice the usual after 5 s.

## Options

| Option | Verdict |
|---|---|
| A fixed latency threshold | Not built. Healthy disks and networks differ by more than the factor of 10 to detect. |
| Each coordinator ranks its peers by their answers | Not built. At 46 saves/s on 400 hosts, a node calls one peer too seldom to learn. |
| Control compares the latencies of real work | Not built. They depend on the work, and a host that gets none could never recover. |
| Each active node runs the same probes as a peer, at the same moment | Chosen (2ea203d). |

The node writes its verdict to control by a command. A heartbeat would take 1.5 s for each level of the tree. A sample
follows only after 16 writes, so an idle node sends none. A slow node stays ready, and the status stays healthy, because
the cluster has already compensated.

## Measurements

Four nodes on one 8-core AMD EPYC VM under `mixed --rate 125 --size 512KiB`. The namespace leader's host becomes slow.
ad0dd7d was built with the same injected faults. Each cell is the p99 of saves in ms, before and from 5 to 15 s after.

| Fault | ad0dd7d | Now |
|---|---|---|
| Each fsync takes 10 times as long | 15 → 48; 22 → 97; 21 → 69 | 30 → 19; 13 → 12; 14 → 12 |
| 2 ms more each way to its peers | 12 → 30; 24 → 35; 20 → 50 | 24 → 46; 11 → 13; 13 → 14 |

A slow network still raises the median by 1.4 to 1.7 times, because duplicates must probe their replicas on that host.
Overlapping those probes (9cd48d2) gave 1.2 and 1.5 times, and a p99 of 18 → 16 and 12 → 14, in two runs on another VM. The
injected delay spares the clients' connections. Low bandwidth was not measured.

## Wrong guess

The probes were meant to measure only the hardware, but they also wait for a CPU. On 64 hosts, a saturated namespace
leader found itself slow and handed over every 3 to 5 s, so its shard never split. It now splits first (a42bd47).

## A saturated processor

That was not enough. With `scripts/measure-host.sh` on 64 one-core nodes, healthy nodes found themselves slow 28 to 36 times
in a run. Of the 36, 28 blamed the disk. A traced build logged each sample with three measures of the wait for a processor. On those
nodes an fsync took 5 to 50 ms against the peer's 0.2 to 5, and a runnable goroutine waited 0.4 to 8 ms on average.

The 18,837 samples of one run were replayed with a discount from the node's own latencies. A verdict needs a score of 10.

| Discount | Slow results, of 37,674 | Resources that reach 10 | Highest score |
|---|---|---|---|
| None | 8,398 | 25 | 10 |
| The time of one `runtime.Gosched` | 6,502 | 1 | 10 |
| 4 times that | 3,725 | 0 | 6 |
| 4 times the mean of `/sched/latencies:seconds` since the previous sample | 5,408 | 0 | 9 |
| 8 times | 3,231 | 0 | 8 |
| 16 times, chosen (ce20a5a) | 1,184 | 0 | 4 |
| 32 times | 288 | 0 | 2 |

One yield often took 1 µs on a node whose probes took 10 ms. `/proc/pressure/cpu` was near 0.8 throughout the listed samples, and exists only on
Linux. The factor 16 is the smallest with a margin of more than two samples. The simulation leaves the measure out, because it is real time.

| Build | Verdicts on 64 hosts | Saves/s per host | Verdicts in 8 clusters of 8 | Saves/s per host |
|---|---|---|---|---|
| Without the discount (e8d4cd1; the second run is 41adb78 with the trace) | 36; 28; 34 | 283; 294; 274 | 23 | 362 |
| With it, on 90bcfe5 | 0; 0 | 264; 290 | 0 | 353 |

The guess that the verdicts cost throughput was wrong: the rates overlap. The false verdicts even had a use, because a slow leader splits
at once. After 100 s the namespace had 25 shards with them and 13 without, and after 135 s it had 28 in both. Splitting early on the scheduling
delay would restore that, and was not built.

A host with slow fsyncs or 2 ms of delay still had its verdict within 5 s in 6 of 6 runs. A node whose processor is saturated now notices a slow
disk only once it exceeds the discount, and a slow processor gets no verdict.

Among 400 nodes on twelve VMs, two still found their network slow in the 15 minutes after a restart, and one of them stayed slow. Nodes of one VM
reach each other without the tunnel, so its reference may really have been nearer. That was not checked.

## A starved processor

The discount hid a VM that got too little processor time. It kept its leaders, and the p99 of 96 hosts was 1.3 s ([full-size.md](full-size.md)).

| Option | Verdict |
|---|---|
| Discount only a node that uses more processor time than its peer | Not built. A slow processor uses more for the same work, and single probes miss a starvation that comes in bursts. |
| `/proc/pressure/cpu`, or the stolen time | Not built. Both exist only on Linux, and neither shows a slow processor. |
| Allocations as the measure of work | Not built. Large uploads compute much and allocate little, so their coordinators would count as slow. |
| The mean lateness of 20 timers a second, against four peers, unless processor time over the duration of a fixed computation explains it | Chosen. A healthy node sends nothing for it. |

Eight nodes shared three cores of a busy machine, under `fleet --rate 120`. The namespace leader had a fourth core, which eight busy loops joined after about 5 s. Each row is one run.

| Build | Verdict after | p99 of saves in each 5 s, ms |
|---|---|---|
| Before | None | 14; 1,685; 1,227; 58; 150 |
| After | 4.9 s | 31; 534; 13; 23; 14 |

On 96 hosts, all four nodes of one VM found themselves slow within 11 s of the first, in a run in which 10% of the time was stolen. Whether each verdict of those runs was right was not checked.

## Relapses

At a steady peak on [400 hosts](quick-spread.md#400-hosts), 13 nodes became slow in a minute and 14 recovered, which explains most of its 141 elections. Only the processor's verdict doubled its
recovery delay with each relapse. The disk and the network now use the same `recoveryDelay`.

A resource that relapses right after each recovery had a verdict every 11 s or so: about 330 in an hour. It now has 7 in the first 11 minutes, and then one every 11 minutes: 11 in that hour. These
figures follow from the delays, which a test checks. **No cluster was measured.** The change does nothing for a node's first verdict, and we did not count how many of the 13 were relapses.
The price is that a repaired host which had relapsed stays without leaderships for up to 640 s.

The delay used to reset after 1,280 normal samples in a row. It now resets by time: a noisy disk seldom has such a run, and takes up to ten samples a second.

A recovered node does take its leaderships back early. Each leader with more leaderships hands one over after a random delay of up to 0.1 s for each replica on its voters' nodes, which is some seconds, unless the
node would then have the higher load. A short verdict therefore costs two elections for each leadership. We added no second delay there: a recovered node proves itself only under its work, and the recovery delay already bounds
the repetitions.

## Noisy neighbors

On 400 hosts the doubling delay left 142 elections a minute at a steady peak, after 25 verdicts. Which resource gives those verdicts, how long do its slow periods last, and does a handover
pay for itself in that time? One machine has no neighbors that differ between nodes. So 96 hosts on 24 VMs run the design peak with a build that logs every sample, which we replay against other rules. The
same run logs the rounds of the watermark, to show why it times out and why `status` reports `cleanup_failing` after a fill.

Its 33,273 samples of the processor had 70 runs of starved ones, and eight of those lasted three samples or more, the longest seven. Their excesses added up to at most 53 ms. All nine verdicts were on two VMs, and
ended within 40 s. **They covered only 13% of the excess lateness,** because the bursts were over by then. They caused about 30 handovers in the last 150 s, and as many back, of 69 elections.

| Rule, replayed | Verdicts |
|---|---|
| Processor: three starved samples in a row | 8 |
| Their excesses must also add up to 25; 50; **100 ms** | 6; 1; 0 |

The one verdict on the network was a starved VM too: stolen time does not show in the wait of a goroutine. Discounting the lateness of the timers beyond 1 ms lowers the highest score, of which a verdict needs 10, to 9 with a factor
of 2, to **7 with 4**, and to 6 with 8. Without that 1 ms, the timers' resolution would hide the slow disks and networks above.

A host that stays 10 ms late now gets its verdict after 10 s instead of 3. `scripts/starved-host.sh` shows that a severe starvation is found no later: after 8.6, 8.5 and 8.1 s, against 12.0, 9.3 and 9.7, in alternating runs on an idle
32-core VM. Both are slow, because 20 timers then took about 3 s. A sample now ends after one second. That gave 7.3, 5.4 and 9.7 s against 13.0, 8.9 and 7.4, so its gain is not established.

On [400 hosts](full-size.md#400-and-1000-hosts-with-offers), these rules left 86 to 131 elections a minute. Some of those VMs were starved for a whole minute.

They also missed most starved VMs there, which made the tail of saves. [The next rule](stolen-time.md) is far more sensitive.
