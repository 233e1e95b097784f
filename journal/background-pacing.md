# Pacing of encoding and repair

## Problem

The p99 of small saves should rise by at most half during background work. On one VM it rose 4 to 10 times, and
[a limit on the mean rate](encoding-priority.md) did not fix that. We guessed that the nodes only competed with each other
for that VM. The guess was wrong: on [separate machines](separate-machines.md) the p99 rose 3 to 4 times too, although each
host encoded only 8 MB/s and its cores were half idle.

## What the saves waited for

All runs use `scripts/zones.sh` on nine hosts of 2 cores. Their network is a tunnel in user space, which uses those cores.

| Suspect | Evidence | Verdict |
|---|---|---|
| Large writes or the file system's journal ahead of the log's fsync | At the full rate, a local call with an fsync took a median of under 3 ms more than its fastest. | Minor |
| Shared connections | Each stream has its own. | No |
| Queues in the network path | In the same run, even the fastest such call to a peer took 20 to 120 ms, against 4 ms when idle. | The cause |
| Go's scheduler | In traces of three hosts during a paced encoding, the p99 wait of a runnable goroutine rose from 0.4–1.3 ms to 1.6–5.8 ms. | A part of the rest |

The old limit let a job read 16 blocks ahead, and then send or fetch all cells of a stripe at once. Four jobs did so in
step. Third replicas left in pages of 64, and repairs of small files 16 at a time for each leader. The mean rate was low,
but the p99 is the length of a burst.

## Options

Each row is one run, and adds to the last kept row above it. Cells hold the p99 of new saves and of duplicates, in ms.
The load is 100 saves and 400 reads a second, and in the last three rows 46 and 184. The amount of data fell from 12 to 4 files of 32 MiB
per host over these runs, so rows differ by more than their variant.

| Variant | Before | Encoding | Rebuild |
|---|---|---|---|
| 97a00de (its S3 client) | 36, 25 | 128, 111 | 111, 81 |
| One cell at a time, at the full rates of 500 and 250 MB/s (not kept) | 40, 24 | 872, 633 | 343, 173 |
| One cell at a time, at a fixed 31 MB/s, which is the old mean rate of encoding; rebuilds at 16 MB/s | 46, 27 | 66, 43 | 78, 53 |
| Rates that follow sampled delays, from those values up | 44, 34 | 74, 52 | 83, 54 |
| 60 instead of 240 small copies a second; encoding from 25 MB/s, rebuilds from 20 | 39, 23 | 52, 36 | 53, 42 |
| `SO_MAX_PACING_RATE` of 40 MB/s on each connection, to spread a cell too (not kept) | 41, 28 | 57, 44 | 58, 35 |
| Two jobs at the lowest rate (fd8afc9) | 34, 24 | 45, 27 | 44, 35 |
| The same | 35, 23 | 51, 38 | 80, 37 |
| The same, at the lower load | 33, 22 | 58, 45 | 40, 26 |
| **Kept:** one delayed sample in 40 instead of 20, fewer local samples, encoding from 16 MB/s (62e81e2) | 60, 36 | 53, 31 | |
| The same | 43, 25 | 55, 34 | 48, 30 |

- Spacing the cells gave most of the gain, and cost encoding no throughput.
- The sampled delays gain no latency, and here hardly any rate, because these hosts have no spare capacity. They are there so
  that faster hosts are not held at a rate that suits these. We did not have such a network to measure.
- Jobs that share a rate in turn all end together, and their seals were the worst seconds of an encoding. They also took so long
  that each had to seal twice. With two jobs the seals are spread out.
- The 80 ms came from one stall of 240 ms, when the host was declared dead.
- At the lower load, the first controller used up the spare capacity. It also sampled only the node itself while a job read its
  local replica, which raised the rate whatever the peers' queues were.

## Why not the saves' own latency

A host of the user's cluster coordinates a save every nine seconds, which is too rare for a signal, and the host that delays a
save is seldom the one that coordinates it. For the same reason, the old rule of slowing down for one second after a save protected
almost nothing there: arrivals are independent, so the next save finds the host at full speed again.

## Cost

A congested cluster rebuilds at 20 MB/s on each target, where it took 125 MB/s. Durability comes before latency, so content with
one replica or several lost fragments keeps 125 MB/s, and any rebuild reaches the full rate after two hours.

The 60 small copies a second were a mistake for repairs, which the light load above hid. On one 8-core VM with eight clients saving,
they shared that rate with a backlog of third replicas and held their leaders' slots, and a host took 131 s to repair. With their
own rate of 240 a second it took 33 s, and the p99 rose from 15 to 45 ms instead of from 12 to 20. Each is one run. We kept the faster repair.

Third replicas come later under load. At the design peak on 12 hosts, from an empty cluster, 39,000 contents were queued after
20 s, and 8,500 after two minutes.
