# Writes without heartbeats

## Problem

On 400 hosts, most of 1,530 shards saw a few writes a second. Each write kept its shard active for a tick, so every leader sent
ten heartbeats a second to each follower. Locally, heartbeats and their responses were half of all Raft messages.

All counts here are for one file of the full-size mix: a save, four reads and a delete. The clusters had five voters, and shared 4 cores
with other programs, so only their counts and their simultaneous CPU times are comparable.

## Options

| Option | Verdict |
|---|---|
| One heartbeat for each pair of nodes | Not built. A node shares shards with about ten others, so it would still send 100 messages a second, against 150 now. It needs a new message, and a second way to carry commit indexes and clocks. |
| Elect in all shards of a node once it is found silent | Not built. One pause of 100 ms would move all its leaders, also those that nobody calls. |
| No heartbeats: requests leave the shard idle | Kept. |

An idle shard already failed over as fast as an active one, because its caller has the followers ping the leader after 20 ms. Heartbeats
help only a shard that nobody calls. The flag that makes a follower idle was already part of each append, so no format changed. Clock
reports come with the responses to appends.

The leader still needs ticks to repeat lost appends, and to notice that it has lost its quorum. It therefore compares, every 100 ms, what it
had started at the previous check with what is complete, and ticks Raft only if something is late.

| 16 nodes, 129 shards, 60 files/s | e0dbde8 | Idle writes |
|---|---|---|
| Heartbeats and responses, without ReadIndex | 60 | 11; 5 |
| All Raft messages | 121 | 68; 54 |
| Writes to sockets and files | 206 | 170; 148 |

We expected the CPU time to follow. In three simultaneous pairs of runs on a 32-core VM, with 12 nodes, it changed by −6, −4 and +2%.
Heartbeats had left on the same tick, so they shared their wakeups and writes. An append wakes a process and makes it fsync.

## Late calls

With calls of 20 to 80 ms, the next largest part was failure detection. A late call woke its shard for three ticks, and made every follower
ping. The wake-up served only a leader whose node answers while its goroutine is blocked. The leader's ticker now detects that itself, and tells
the followers to elect. A follower also waits for its own ping before it involves the others, but only in a cluster
whose calls average more than 5 ms.

Raft also answers each heartbeat response of a follower with appends in flight by an empty append. Each ReadIndex round caused those, and their
responses. One now passes for each tick.

| 10 nodes, 35 shards, 50 files/s, saturated cores | Before | After |
|---|---|---|
| Heartbeats and responses, without ReadIndex | 25.0 | 2.2 |
| Empty appends and their responses | 14.1 | 0.5 |
| Signals; pings | 12.5; 8.5 | 9.8; 8.2 |

The wait for the first ping gained little there: a leader that is late for a call has mostly lost its processor, and is late for the ping too.

## Failover

Five voters on a simulated network with 0.2 to 1 ms of delay had 20 writes a second, and then their leader failed. Each cell is the median and
the maximum of the next write in 60 runs, in ms.

| Failure | Next write | e0dbde8 | Now |
|---|---|---|---|
| Crash | At once | 7; 9 | 7; 9 |
| Crash | After 150 ms | 4; 57 | 7; 8 |
| Pause | At once | 107; 109 | 107; 109 |
| Pause | After 150 ms | 70; 132 | 107; 109 |
| Blocked goroutine | At once | 591; 982 | 667; 707 |
| Blocked goroutine | After 150 ms | 445; 752 | 506; 556 |

A write that comes some time after the failure has lost the head start of the missed heartbeats. No maximum has risen.

## What failed

- A blocked leader first only woke its followers, after three ticks. That took 956 ms and at worst 1,823, because followers with deferred
  appends timed out first and could not win.
- A follower that could not reach its leader asked for pre-votes, which woke the other followers but not the leader. They then timed out.
  A follower that misses two heartbeats now wakes the leader.
- The followers of a frozen shard stayed idle, and removed themselves up to 30 s after the merge. A freeze now wakes the shard.
- A router that tried a dead follower after the dead leader named the wrong suspect, and waited 200 ms for missed heartbeats. Any suspect
  now starts the check.
