# Detecting a silent node

## Problem

With the namespace leader's host paused, a small save through the Go client should take at most 300 ms, and with that
host killed 100 ms. On ad0dd7d it took up to 2.5 s and 250 ms. Four independent timers added up: the election timeout
(0.6 to 1.2 s), the client's hedge (500 ms), the replica probe (500 ms, then again at the index leader) and the claim (2 s).
None of them could tell a failed peer from a busy one, so none could be shortened.

## Options

| Option | Verdict |
|---|---|
| Heartbeats every 10 ms and a short election timeout | Not built. It multiplies the messages of every active shard, and a leader that is busy applying loses its shard. |
| Heartbeats between all nodes | Not built. It raises the idle cost with the square of the cluster size. |
| Ping a node only after a late reply, and count any frame as its answer | Chosen (9b2eb55, 3b30489). One verdict for each peer serves elections, probes, claims and placement. |

The check counts ticks of 10 ms, so a pause of the observer does not count. Its timeout is twice the peak of recent
checks, for all peers together, because among 400 hosts a node seldom checks the same peer twice.

A duplicate needs two hosts that answer, so the copy after a silent probe cannot be avoided. The replacement can: the copy
is now listed last, and the background repair trims it if the original host answers.

## Measurements

Four nodes and the load generator on one 8-core AMD EPYC VM, alternating with ad0dd7d. The old server ran with the
client of 97a00de and the current load generator. The longest small save, in ms:

| Fault | ad0dd7d | Now |
|---|---|---|
| Pause between bursts, 500 saves/s | 1,036; 2,395; 1,551 | 170; 149; 193 |
| Pause at the start of a burst, 125 saves/s | 2,500; 718; 985 | 211; 206; 212 |
| Kill between bursts, 500 saves/s | 244; 138; 213 | 44; 51; 50 |
| Kill at the start of a burst, 125 saves/s | 251; 250; 200 | 30; 49; 28 |

At 500 saves/s the bursts overload 8 cores: saves take 310 to 620 ms without any fault. A fault in such a burst gave 566
and 619 ms, in one run each. One pause of the first version (6b52e5a) took 503 ms. Its cause was not found, and over 20
further runs of that version did not repeat it.

The p99 of other duplicates on the index shard of a storm of 1,250 agents, as a multiple of the usual:

| Index leader | ad0dd7d | Now |
|---|---|---|
| Running | 3.4; 2.2; 2.2 | 1.9; 1.3; 1.2 |
| Killed | 47; 44; 29 | 3.4; 2.5; 2.7 |

The second row misses the goal of 2. The kernel closes the sockets of a killed process after 11 to 18 ms, which is
already 2.3 to 3.2 times the usual p99. Lookups at followers were considered and not built: on four nodes, half of the
duplicates have a replica on the dead host, and must wait for that moment anyway. With 5,000 agents, one run gave 2.5 and 11.

The price is some reactions to hosts that are only late. These are the counts of `BenchmarkFalseSuspicion` in 30 s:

| Disturbance | Elections, ad0dd7d | Now | Repairs, ad0dd7d | Now |
|---|---|---|---|---|
| Overload | 3; 0; 2 | 2; 2; 2 | 40; 47; 81 | 8; 70; 21 |
| Delays of up to 100 ms | 0; 0; 0 | 0; 0; 1 | 0; 0; 0 | 0; 1; 1 |
| About 50 pauses of up to 200 ms | 0; 0; 0 | 3; 2; 4 | 0; 0; 0 | 7; 21; 17 |
| About 35 pauses of up to 700 ms | 4; 3; 1 | 8; 11; 8 | 89; 131; 89 | 104; 114; 93 |

## What failed

- **Split votes.** All followers reach their verdict together. Ranking the pre-candidates by log and ID left 3 of 400
  pauses and 9 of 400 kills with a split vote, in a simulated network with 5 voters and 0.5 to 5 ms of delay. Each would have cost
  an election timeout. The better candidate now repeats after 30 ms (3defecd), and the worst of those 800 took 171 ms.
- **The resume cost as much as the pause.** The node answered every heartbeat of its 3 s, and Raft sent its whole backlog
  for each answer. All requests stalled for 120 to 240 ms. With one probe per tick (e704e50), the longest save after a
  resume is 20 to 44 ms.
- **A save could wait for its own claim,** if the router repeated a query whose answer was lost. Found by reading.
- **A fixed 20 ms before the ping** cost 1.9 of 14.7 frames per save on a saturated cluster of 8. It now grows with the
  mean latency (62cc14a).
