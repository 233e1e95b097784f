# Finding the hot host

## Problem

At the design peak on 400 hosts, half of the requests over 50 ms waited longest for one host. Finding that took the access logs of all nodes and a script.
`status` had no load at all, and the page only that of the whole cluster.

## What to measure

| Option | Verdict |
|---|---|
| The latency of each node's own client requests | Shown, but it finds nothing: every node coordinates requests for the hot shard. Eight nodes under load had a p99 of 62 to 68 ms on the five hottest. |
| The latency and the queueing delay at each shard's leader | Shown, and a balancer can read it locally. It misses the wait in the socket and for a processor before the handler starts. |
| **The callers' view: for which host did each slow request wait longest?** | It orders the hosts. In the same test, the leaders of the two namespace shards had 44% and 33%, and no other host over 5%. It also works for a host that is too slow to report. |

A request counts for a host only if that call took a third of it, so a slow client blames nobody. Slow means over 50 ms. A percentile of each node would always name
some requests, and its shares could not be added across nodes.

## How to collect it

| Option | Verdict |
|---|---|
| In heartbeats | Not built. Every heartbeat would differ, for 20 s after the last request too, and carry figures that nobody may read. |
| Cumulative histograms, with differences at the control leader | Not built. Three histograms of 40 buckets for 7,000 shards are about a megabyte a round, and are lost with that leader. |
| **Each node keeps two periods of 10 s, and adds rates and percentiles to its answer to a survey** | Heartbeats grow by two bytes a node. Percentiles cannot be merged, so a host shows the highest queueing delay of its shards. |

## Cost

`go test -run '^$' -bench 'Load$|RecordLatency' ./internal/api/admin ./internal/platform/load`, on a shared machine. The first assumes 1,000 nodes and 7,000 shards that are all busy and slow.

| | |
|---|---|
| One measurement: one for each request, and up to two for each call to a leader | 150 ns |
| A node's answer to a survey | 776 bytes more |
| Building the status | 7 ms more |
| Its JSON | 2.0 MB more; an idle shard adds nothing |

Nothing was measured on a large cluster.
