# Cold paths in a large, quiet cluster

## Problem

With 400 hosts and 46 saves a second, two nodes talk once in minutes, and most shards are idle when a request arrives.
The goal is a p99 on 100 nodes with 256 shards within 1.25 times that of 4 nodes, at the same 12 saves a second.
The current figures are in [Goals and figures](goals-scale.md#a-large-quiet-cluster).

All nodes shared one 8-core VM. The workload has bursts at ten times its rate, in which 100 nodes saturate that VM, so
CPU time anywhere shows as latency. The VM's speed also drifted: the median save on 4 nodes took 4 ms in one run and
8 ms in another. The single runs in the next two sections therefore show causes, and only roughly their sizes.

## Trace

A temporary patch logged every request, peer call and dial. Before any change, on 100 nodes:

| Finding | Figure |
|---|---|
| Link dials for each save or read | 0.9, of 6.7 ms at the median |
| Time of link dials in the slowest 2% of reads, partly in parallel | 54 ms, of 114 |
| Stream dials in 84 s | 731, of 3.1 ms at the median |
| CPU of all nodes | 3.1 cores, against 0.35 on 4 nodes |

The code showed the rest. A router guessed a shard's first replica, although the directory names the leader. Each write,
and each request to a witness, caused 2 s of heartbeats: 160 messages.

## Changes

The changes were measured in groups, and not one by one. Figures are the p99 in ms.

| Build | New | Duplicate | Read | Cores |
|---|---|---|---|---|
| Before | 129 | 107 | 116 | 3.1 |
| Dormant links (c8b25f1), leaders from the directory (f9bb1d1), one tick for each request (0d4c161) | 61 | 20 | 34 | 1.3 |
| The same, three minutes after a restart, when each node fenced each index shard: 13,860 commands | 254 | 141 | 202 | 2.4 |
| A tick phase for each process (ed25db8), and no witnesses for a read's locations | 42 | 28 | 23 | 1.3 |
| Fewer keepalives (8b702bf) and idle heartbeats (ebe44fd), the most recent zstd coder (b60aa92); also new health probes, and a slower VM | 46 | 20 | 21 | 1.5 |

In the last row, the slowest reads each dialed a stream, so a quiet node now reads one block by a call (6af70c6).
The slowest new saves spent 9 to 27 ms between their lookup and their seal, where they compress. A node compresses a
file of 512 KiB once in minutes, so page faults are the likely cause. That was not confirmed.

## Comparison

The p99 of new saves, duplicates and reads in ms, for both periods of each run, with one load generator for both builds.
The goal is missed on every VM. The cause of the worst period is unknown, because these runs had no trace.

| VM | 4 nodes | 100 nodes | 100 nodes, ad0dd7d |
|---|---|---|---|
| The fastest | 12, 5, 6; 14, 10, 6 | 23, 19, 13; 27, 27, 18 | 57, 56, 44; 64, 51, 46 |
| The second | 14, 7, 6; stopped early | 69, 33, 32; 64, 41, 41 | 92, 76, 70; 182, 128, 123 |
| The slowest | 25, 11, 9; 22, 16, 9 | 609, 429, 406; 107, 52, 49 | 115, 125, 88; 166, 118, 110 |

## Connections

| Option | Verdict |
|---|---|
| TLS session resumption | Not built. It keeps both round trips, and the key exchange. |
| Dial all peers at the start, with keepalives | Not built. These are heartbeats between all pairs. |
| Relay calls through a few connected peers | Not built. It adds a hop and a point of failure to every call. |
| Keep a used link open and silent | Kept. |

The price is memory: 56 to 62 kB for the two ends of a link (`BenchmarkDormantLink`), of which 21 kB are buffers that
crypto/tls never shrinks. Links use records of 4 KiB for that reason, and close after an hour. Go turns on TCP keepalives
by default, so links turn them off. A firewall may then forget the connection, so the first use after a minute is verified by a ping if
no answer comes within 50 ms, and a call is repeated once on a new connection.

## Wrong guesses and bugs

- Ticks were aligned to the system clock, so that a node shared its wake-ups with its peers' messages. That put the idle
  work of 100 nodes, 0.43 cores, at the same instants. Random phases raised it to 0.58 cores. Most of that was
  packets, and by the code about half of those were keepalives that answered idle heartbeats.
- A leader that got a write and an idle tick in one iteration took the shard for settled, because the end of its log
  lacked the new entry. Its followers stayed active and replaced it. A test failed in 28 of 100 runs.
- With heartbeats up to 30 s apart, the time of a quorum lagged as much, and so did retention. A leader now advances each
  follower's last time by its own monotonic clock, for at most that interval.
- Each step of the watermark made all namespace shards write, and all index shards reclaim, within one second. The
  resulting delays caused 3,400 pings. Four raises at a time then proved too few for 3,200 shards on overloaded nodes: a
  round took about 55 s. The batch now grows with the shard count (807152f), which was not run at that size.

## Thousands of shards

The question for separate machines was what a restart of all nodes costs with the audit. One VM cannot answer it: 100 nodes
that split 260 shards into thousands at once stayed at a load average of 500, with a flat profile.

400 nodes then ran on ten 8-core VMs.

| Build | Result |
|---|---|
| The fence asks for all floors first, 32 shards at a time, with witnesses (b317156) | From the third minute, at 2,600 to 3,300 shards, the VMs were saturated, and still were four minutes later. Replicas were moving too. |
| One shard every 20 ms (89c91a1), and 3 active ticks after an election instead of 20 (4b64285) | All of 3,400 shards served within about a minute of a restart, and all of 7,300 after 46 s. |
| The same | Every new leader published at once. In four minutes, 63,000 publications failed and were repeated, and one node reached 2 GiB. |
| One publication at a time from each node (10b8291) | In a [later run](scale-measurements.md#7390-shards-at-rest), no node exceeded 352 MiB. |

That cluster never became idle, because it was still balancing: the fullest node went from 235 replicas to 112 in
four minutes. A page over 408 emptied shards took 1.2 to 3.4 s on those saturated VMs. The run ended before the second audit
had fenced a shard.
