# Encoding beside small saves

The limit that this entry kept has been replaced by [evenly spaced transfers](background-pacing.md).

## Problem

The p99 of small saves during encoding was over ten times its usual value, and the goal is 1.5.
The [bulk gate](burst-latency.md) needs four concurrent saves on one node, and then still allows 500 MB/s.

## Options

`BenchmarkCodedRepair`, with all nodes on an 8-core VM with one disk. Two such VMs were used, and each figure is one run.
Rates are of content on one node, and apply for a second after a small save. Durations include about 12 s before the first encoding.

| Hosts, data | Variant | p99 before, ms | p99 during encoding, ms | Duration, s |
|---|---|---|---|---|
| 8, 2 GiB | No limit; the first run was profiled | 14; 11 | 222; 338 | 21; 20 |
| | One job on each node | 21 | 221 | 24 |
| | 16 MB/s | 12 | 72 | 27 |
| | 16 MB/s and one job | 12 | 51 | 47 |
| | 8 MB/s | 12 | 52 | 43 |
| | **Kept:** 8 MB/s, a charge for each job, and a budget | 23 | 91 | 36 |
| 8, 4 GiB | No limit | 16 | 536 | 31 |
| | **Kept** | 15; 22 | 68; 75 | 73; 76 |
| 24, 4 GiB | No limit | 22 | 740 | 34 |
| | **Kept** | 31; 18 | 593; 243 | 38; 50 |

The variance is high: an earlier build without a limit had 186 ms on 8 hosts and 185 ms on 24, on another VM. The gain on
8 hosts exceeds that variance, and the one on 24 does not. No variant meets the goal. Charging one block for each job showed
no gain with these 32 MiB files. It stays to limit the fsyncs for many small files, which was not measured.

A fixed limit would let a backlog grow without bound. Limited bytes therefore consume a token budget that lasts for three minutes
and refills at a third of the rate. By calculation, a node that must encode more than 2.7 MB/s for a long time loses most of the benefit.
A unit test checks the three minutes; convergence at the design peak was not measured again.

Rebuilds got no new limit. One rebuild on each node lowered the p99 during repair from 208 to 59 ms, but the rate from 48 to
37 MB/s for each host, in one run each, the first with the profiler. The rate already misses its goal and affects durability.

## CPU profiles

Sums over the nodes, without the client. The first two rows include the small saves, which alone leave only 30 to 44% of the VM
idle with 8 nodes, and about 22% with 24.

| Workload | CPU time, s | System calls | SHA-256 | `memmove` | AES-GCM | Idle CPU of the VM |
|---|---|---|---|---|---|---|
| Encoding 2 GiB without a limit, 25 s | 107 | 32% | 8% | 7% | 4% | 1–11% while it encodes |
| Repair, 3 s | 17.3 | 26% | 7% | 4% | 5% | 7–16% |
| Five reads of 256 MiB, `rs(4,2)` | 7.0 | 32% | 15% | 16% | 14% | about 30% |
| The same from replicas, alternating | 3.4 | 39% | 32% | 4% | 5% | the same samples |

Encoding and repair nearly saturate the CPU, with 12 to 60 runnable threads and 3 to 18% of I/O wait. Neither profile has a
dominant function to remove. We did not separate the disk's share of the latency.

Saturation does not explain the reads, whose median was 0.84 of the previous release's. A coded read takes twice the CPU time
of a replica read: more bytes pass through TLS, and each extent is copied into its block. Receiving directly into the block
was not tried, because a hedged attempt that has lost could still write to it.
