# The cost of a request

## Problem

At the design peak on 400 hosts, the nodes used [4.6 ms of CPU for a request](full-size.md), and the goal is 1.5. System calls,
futexes and the Go scheduler were two fifths of it. [Earlier attempts](save-cost.md) had few shards and saturated nodes, which seldom
sleep. A node of a large cluster is mostly idle, and wakes up for nearly every message.

`scripts/local-fleet.sh` with 12 nodes, 500 shards and 60 saves a second made 24 socket writes, 5 fsyncs and **170 context switches** for
a request. We expected the hand-offs between goroutines to cause those. The counts of each thread showed otherwise: 63% of the voluntary switches
were those of one thread, the runtime's monitor. Each system call wakes it. It then sleeps for 20 µs at a time, which the kernel's timer
slack makes 70, until no goroutine runs and none is in a system call. One fsync is therefore ten of its wakeups.

## Variants

The commit "Add switches that avoid wakeups of threads" has all of these, and "Wake the runtime's monitor thread less often" removes the losers.

| Variant | Description | Kept |
|---|---|---|
| Slack | The process raises its timer slack from 50 µs | 500 µs |
| Raw | Reads and writes of sockets use `RawSyscall`, which does not wake the monitor | yes |
| Direct | A sender writes to a link that was idle for 100 µs itself, without blocking, instead of waking its writer | [later](#direct-writes-after-all), from 1 ms |
| Block | A sync or a direct write gives up its processor at once, through `runtime.entersyscallblock`, so that the monitor can sleep | no |
| No yield | The writer does not yield before it takes the queue | no |

Eight clusters of 12 nodes ran at once on a quiet 32-core VM, each on 4 cores, with `fleet` at 50 saves a second and `GOMAXPROCS=2`. The cores rotated
in each of three rounds. The two blocks alternated, so compare within a block.

| Variant | CPU for a request, ms | Context switches | Socket writes | New save, p50 in ms |
|---|---|---|---|---|
| None | 7.8; 8.6; 8.7 | 196 | 25 | 10.4; 11.2; 11.5 |
| Raw | 7.5; 8.7; 8.1 | 159 | 24 | 9.6; 15.7; 10.8 |
| Direct | 8.1; 8.4; 8.9 | 189 | 29 | 11.0; 12.4; 11.9 |
| Block | 8.0; 8.8; 8.7 | 189 | 25 | 9.4; 11.9; 12.2 |
| Raw, direct | 7.6; 8.3; 9.0 | 164 | 30 | 8.9; 11.7; 15.1 |
| Raw, direct, block | 7.4; 8.0; 7.8 | 151 | 28 | 9.4; 10.8; 10.8 |
| **Slack of 500 µs** | **6.2; 7.0; 7.1** | 114 | 25 | 7.9; 9.0; 9.0 |
| Slack of 500 µs, raw, direct | 6.7; 7.3; 6.8 | 107 | 28 | 9.2; 8.4; 8.5 |
| | | | | |
| None | 8.5; 8.7; 10.5 | 187 | 25 | 12.2; 12.7; 29.1 |
| No yield | 8.5; 8.7; 9.5 | 194 | 30 | 12.7; 11.7; 14.8 |
| `GOMAXPROCS=1` | 7.8; 8.3; 8.5 | 147 | 25 | 11.5; 14.5; 16.4 |
| Slack of 200 µs, raw, direct | 8.0; 7.5; 7.7 | 125 | 31 | 11.9; 10.0; 9.8 |
| Slack of 500 µs, raw, direct, block | 7.2; 7.3; 7.4 | 114 | 31 | 8.7; 9.4; 10.2 |
| `GOMAXPROCS=4` | 9.0; 8.9; 10.3 | 213 | 26 | 12.7; 12.9; 14.3 |
| The same; slack of 500 µs, raw, direct | 7.4; 7.4; 8.2 | 128 | 31 | 8.7; 9.0; 10.4 |

Direct writes lose as much by smaller batches as they save in wakeups. We expected them to win where links carry too little to share a write.
On 32 nodes they did not: slack alone cost 11.7 ms, with raw calls 11.0, with direct writes too 10.9, with all four 10.8, and no change 13.4. That was one
run on a busy machine, in which the variants took turns by the second.

### What the slack could have cost

The slack applies to all threads, because a thread can set only its own, and new threads inherit the monitor's. It also lengthens the 3 µs
for which an idle processor waits before it steals a goroutine that was just woken. We feared for single requests, and for the pipelines of large files.

Twelve nodes with `GOMAXPROCS=32` took turns by the second, in three runs. The VM's host was busy, so the times vary by a quarter. These are the medians of the runs.

| | None | 200 µs | 500 µs | 1 ms | 500 µs, raw |
|---|---|---|---|---|---|
| One client, p50 of a new save in ms | 4.6 | 5.3 | 4.8 | 5.1 | 4.9 |
| The same, of a duplicate | 3.5 | 4.1 | 3.7 | 3.6 | 3.7 |
| The same, CPU for a save in ms | 13.9 | 12.1 | 10.3 | 9.4 | 9.7 |
| One client, p50 of a read in ms | 1.19 | 1.21 | 1.40 | 1.03 | 1.35 |
| 64 clients, saves a second | 3,286 | 2,978 | 3,357 | 3,742 | 3,796 |
| One client, p50 of a new 16 MiB file in ms | 52 | 53 | 51 | 52 | 52 |
| One client, p50 of a read of 32 MiB in ms | 41 | 38 | 38 | 35 | 37 |

No loss stands out from the noise, but one of 10% for a single client would not. We chose 500 µs over 1 ms, because a host with few cores waits two of those
sleeps before the processor of a blocked thread is taken over. Only a patched runtime could slow the monitor alone, and `go install` would not build that.

## Direct writes after all

The runs above were dominated by heartbeats, which leave in bursts: the first went directly, and the rest needed a second write. With one client, direct writes had been
faster in four of five runs, by 8 to 20%. So we measured again once requests no longer caused heartbeats, on 28 nodes with 100 shards and 50 saves a second. The variants took turns for 90 s.

| A sender writes itself | CPU for a request, ms | p50 of a new save, a duplicate and a read, ms |
|---|---|---|
| Never | 5.71 | 9.6; 7.2; 3.4 |
| After 200 µs without a write | 5.59 | 9.4; 6.6; 3.2 |
| After 2 ms | 5.51 | 8.9; 6.4; 3.1 |

That is one run, and 3% is near its noise. We kept it, with 1 ms, since all four figures agree and a large cluster has hardly any busier link.

The same commit, "Let a sender write to an idle link itself", takes writers from a pool and checks all links on one goroutine. Before, each end of a link started two goroutines and
their timers whenever it was used after a second's pause, which is the usual case among 400 hosts. An active link now has 2 goroutines instead of 6. We did not measure that part by itself.

## Small changes

| Change | Share of the profile, before | After |
|---|---|---|
| A goroutine for a call grows its stack once, while that is still shallow | 2.2% | 1.2% |
| Methods and frame types keep their counters, instead of looking them up by label | 1.1% | 0.2% |

Such a lookup takes tens of nanoseconds in a loop, and about 2 µs here. A node that sleeps between messages finds nothing in the processor's caches, so every pointer that it follows costs.

## Tried without a result

**Fewer processors.** An idle processor searches all others for work, so we changed `GOMAXPROCS` by the second on 12 nodes that shared 32 cores. One run on a busy machine:

| `GOMAXPROCS` | 32 | 8 | 4 | 2 | 1 |
|---|---|---|---|---|---|
| One client, CPU for a save in ms | 9.4 | 9.5 | 9.0 | 8.6 | 6.7 |
| 64 clients, CPU for a save in ms | 2.42 | 2.40 | 2.24 | 2.28 | 2.93 |
| The same, saves a second | 6,578 | 6,388 | 6,100 | 4,657 | 1,960 |
| 64 clients, CPU for a read in ms | 0.94 | 0.87 | 0.75 | 0.68 | 0.62 |

A value that followed the load would save a tenth to a quarter on a large, idle host. It would also be too low at the start of each burst, which is what the p99 measures. Not built.

**Huge pages.** Two equal clusters shared 4 cores. The first used 1.06 times the CPU time of the second, and 0.87 times after `MADV_COLLAPSE` of its heaps. But the ratio returned only to 0.88 and 0.93
when the second got huge pages too, so the gain may be anything up to 18%. The runtime has no setting for them, and they cost a tenth more memory. A host with
`transparent_hugepage=always` has them already. [A saturated cluster](save-cost.md#second-round-the-structure) lost by them.

**The collector** took under 1% of the profiles, so its pacing stayed.

## What stands in the way

With these changes and those to Raft and the outboxes, a request at the design peak takes [3.1 to 3.7 ms on separate machines](full-size.md#96-hosts-e0dbde8-against-the-new-code), against 4.9 to 5.1. The goal is missed.

`perf`, with the kernel, of 28 nodes at 60 saves a second, with direct writes. A request was 20 frames and 4 fsyncs, and cost about 6 ms. The parts do not overlap.

| By goroutine | Share | By mode | Share |
|---|---|---|---|
| The replicas' loops, with their writes to peers | 16% | User code | 61% |
| The scheduler, between goroutines | 15% | Socket and other writes | 9% |
| Reading from peers | 13% | Futexes | 7% |
| Serving calls | 10% | `epoll_pwait` | 5% |
| Writing the log | 10% | Sleeps of microseconds | 5% |
| The runtime's monitor | 6% | Reads | 4% |
| HTTP, and the coordinator's steps on that goroutine | 6% | Disk writes and syncs | 6% |
| Everything else | 24% | Faults, interrupts and other calls | 3% |

No function of the program has more than 1.3%, and allocation, at 9%, has no caller above 0.6%. The cost is about 250 µs for each frame or fsync, against 4 µs for a call between two busy processes. It is the price
of waking a thread on cold caches, so only fewer frames and fsyncs lower it much further. Queries and commands are now half of the frames, and a read's witnesses are the largest part of those.
