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
