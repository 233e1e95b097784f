# Failure detection in a saturated cluster

## Problem

We started 220 nodes in 11 clusters on 32 cores, and offered a load that needs 21 of them. It began 3 s after a restart. Five of six runs collapsed and did not recover: the p99 was about 20 s, and a request
caused 130 to 180 calls and messages instead of 9. About 50 were calls to shards, 18 signals and 11 pings.

A late call asks a follower 40 times a second whether the leader was replaced. Each question makes that follower signal the others, and all of them ping the leader: 16 frames. A call without a leader is repeated every
50 ms. That work makes further calls late. The suspicion delay was meant to grow in such a cluster, but it took 1,000 calls to do so, and any stall of 250 ms reset it.

## Changes

| Change | Applies |
|---|---|
| A router pauses for half of the time that it has waited, up to 0.5 s | In proportion to the suspicion delay's excess over 20 ms |
| A follower does not check a leader whose node has just sent it a frame | For as long as that excess |
| The suspicion delay follows 256 calls, and outlasts a stall of 2 s | Always |

The first version backed off by the waiting time alone. A shard whose majority had paused for 3 s then served 227 ms after it resumed, and an existing test allows 100. A fast cluster now behaves as before.

## Measurements

Runs one after the other differed more than the variants, because other programs shared the cores. Two clusters of 28 nodes therefore ran at the same time on 4 cores, each with 125 saves a second for 15 s. That
is beyond the capacity. Compare within a row.

| Changes in each cluster | Frames for a request | p50 of a save, s | Failed saves |
|---|---|---|---|
| None; all three | 62; 11 | 1.2; 0.3 | 0; 0 |
| None; all three | 26; 25 | 1.6; 1.4 | 0; 0 |
| None; all three | 77; 9 | 7.4; 6.0 | 8; 0 |
| None; the first two | 88; 11 | 5.9; 5.2 | 67; 8 |
| The first two; all three | 48; 31 | 3.4; 2.8 | 0; 1 |
| The first two; all three | 45; 34 | 2.3; 2.4 | 0; 0 |

We did not repeat the run of 220 nodes at its load. The price is that a leader which pauses during an overload, or within 2 s after one, is suspected up to 0.3 s later, by calculation.

## Three further waits

On 1,000 nodes with 0.4 of a core each, a request took 18 frames instead of 12. Thirty-two nodes on 4 saturated cores showed 16, of which 3.2 were heartbeats and their responses, and about 1.4 polls, signals and pings.
When other programs took most of those cores, it was 30.

| Cause | Frames | Change |
|---|---|---|
| A chain of witnesses has four hops, but had the timeout of a call. | 12 for the repeated query, and for each query of the next 0.2 or 5 s | The timeout is 20 ms plus four times the excess. |
| An idle leader ticked Raft whenever work was 100 ms old. | 10 for each tick | It waits four times the excess, or 0.5 s if only followers outside the quorum are late. |
| A late call polled a follower at once. | Up to 17 | The router first pings the leader's node, which all its late calls share. If that answers, the poll waits four times the excess. |

In simulated time, with 110 ms for each message, one write caused 30 Raft messages before and 10 now, and one read 127 and none (`TestLateAnswersOfASlowClusterCauseNoFurtherFrames`).

Real processes gain less. The clusters of [return-path.md](return-path.md#result) got 520 saves a second for 14 s, which just saturated their cores:

| For a request | Without the three | With them |
|---|---|---|
| Heartbeats | 0.48; 0.40; 0.37 | 0.28; 0.30; 0.23 |
| Signals | 0.24; 0.19; 0.18 | 0.20; 0.11; 0.13 |
| All frames | 14.6; 13.1; 12.9 | 14.2; 13.3; 12.5 |
| CPU, ms | 3.21; 2.63; 2.79 | 3.41; 2.94; 2.73 |

Only the heartbeats and signals differ by more than the noise. At 180 saves a second, where calls are fast, nothing differs. The three were not measured one by one. A leader that pauses in a saturated cluster is
now suspected up to 0.26 s later, and one that is cut off notices the loss of its quorum later.
