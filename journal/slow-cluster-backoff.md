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
