# Client failover

## Problem

A killed, paused or cut-off node may cost a small save at most 2 s, and never an error. A paused node
accepts connections and says nothing. So does a healthy node whose request waits on a claim.

## Options

| Option | Verdict |
|---|---|
| A timeout per attempt | Not built. A timeout short enough for the goal cancels every claim wait, and every request during a shard election. |
| `102 Processing` heartbeats | Not built. They need a timer per request on the server, and a node cut off from its peers would still send them. |
| Hedge every silent request | Chosen up to 1 MiB. The idempotency key makes the attempts one write. In a storm it would triple the waiters. |
| Probe `/-/ready`, hedge if that fails | Chosen for larger files and batches. It adds up to 1 s to a failover. |

## Measurement

`dedupvol bench --rate 20 --duration 8s peak`, four nodes on a 2-core VM with a load average near 20
from other work. The fault comes 4 s after the command starts. One run each, 180 saves.

| Fault | Failures | Slowest save | Slowest read |
|---|---|---|---|
| None | 0 | 54 ms | 44 ms |
| SIGSTOP, node 1 | 0 | 1,037 ms | 719 ms |
| SIGSTOP, node 2 | 0 | 1,056 ms | 526 ms |
| SIGKILL, node 3 | 0 | 672 ms | 36 ms |

## Wrong guesses

All three were in 748e9a2.

- A successful probe counted as progress, so a ready node that failed each attempt after 15 s would
  have been retried for ever. Found by reading; b00b5e7 also bounds the time since the first failure.
- `key_expired` was taken to mean that the client's clock was wrong. In a soak of 480 faults, a node
  with a wrong clock caused 127 failed writes: the client adopted its time, and the healthy nodes then
  refused the next keys. Since cd45059 it takes a majority, or three nodes.
- A batch was hedged and repeated whole, because the key makes that safe. It is not cheap: at a load
  average of 65, `put -r` of 3.7 MiB once failed after a minute with 43 MiB on disk. Since cd45059 a
  batch is hedged only when the probe fails, and only its unfinished writes are repeated. That run
  was not reproduced, before or after.

## Early hedges

The goal fell to 300 ms, and a hedge of every request after 100 ms would double an overload. The client now hedges early
only if its endpoint answers no probe while another does. `BenchmarkFalseSuspicion/overload` runs 3,000 new clients for
30 s on an 8-core VM beside 32 busy processes. Each row has one to three runs:

| Client | Extra attempts | Saves |
|---|---|---|
| 97a00de: hedge every request after 500 ms | 4,200 to 6,100 | 86,000 to 109,000 |
| 340c90f: probes without a limit; a burst of four late hedges for each client | 6,000 to 8,500 | 40,000 to 62,000 |
| Late hedges only to a node that is not busy; one probe of each kind per 5 s | 350 to 430 | 74,000 to 77,000 |
| fa7450d: one early probe per minute and one late probe per 10 s, and more only for fast answers | 69 | 84,000 |

A budget for each client bounds nothing when every agent is a new client, and a probe on a new connection costs about
as much as a duplicate save.
