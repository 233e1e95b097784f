# Hot ranges

## Problem

On 400 hosts, half of the slow requests waited for one host. It led the newest paths of the busiest project, at 2,700 operations a second.
That was below `--split-rate`, so nothing split, and leaders moved only by their counts. A split by load also took two checks of 10 s, so a new
cluster had 18 namespace shards after a minute.

## What says that a node is hot

| Signal | Verdict |
|---|---|
| A lower fixed rate | No rate suits both one slow core and 16 fast ones, and it would split at a steady peak. |
| Queueing at the shard's goroutine alone | Reads with witnesses never reach that goroutine. |
| Processor time alone | Large uploads and repairs raise it too, and no leader's move would help. |
| Processor time or queueing against 12 random peers, and the rate against their mean | Kept. |

The loads are not in the directory or in the heartbeats. Those reach all nodes, and would be seconds old. Only a strained node asks for them.

Moves even out rates, not processor time, because the rate that a handover moves is known beforehand. Each lowers the sum of the squared rates. The older rule,
which evens out the counts of leaders, would undo such a handover, so it now asks the successor for its rate first. A host with a slow processor and an ordinary rate is not relieved.

## The split key

The old rule kept the median if it still divided the load an interval later. Increasing build numbers pass that test, the more so with intervals of a second, and
each such split leaves a cold shard behind. The drift of the median is below the noise of 512 samples. The saves at the growing end are a clear signal, though:
they all fall between two neighbors of the previous sample. That shows only a directory with at least 3% of a shard's requests at its end, but the preference for high
directories already protects those that have less than three quarters of the load.
