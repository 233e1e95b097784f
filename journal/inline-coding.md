# Coding during the upload

## Problem

A new large file was written as three replicas, read again, coded, and written as fragments. That took 4.5 disk writes for each
byte, and 18 to 19 ms of CPU for each MB, two thirds of it after the acknowledgement. Under load the conversions queued without bound.
[The third replica](third-replica.md) made it worse: `large-new` fell from 1,128 to 795 MB/s on 12 nodes.

The first design had rejected coding before the acknowledgement, because a save would wait for the slowest of many hosts, and
short-lived files would be coded for nothing. A prototype without failure handling halved the CPU time, so the question was reopened.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Two uploads of one content | The fragments are listed before the link, and the loser continues as a duplicate. | Several encodings in an entry would keep the single round of log writes. That saves 2 ms of a save that takes tens, and every probe, plan and read would have to handle them. |
| A host that fails or is late | Acknowledge with k+2 fragments that survive any zone, and list a placeholder that repair replaces. | Waiting for all k+m makes each save as slow as the slowest of up to 20 disks. A rebuild before the acknowledgement reads the whole file again. |
| Too few fragments | Three hosts decode replicas from the sealed fragments. | A rebuild moves fewer bytes. But the replicas are needed anyway, to heal an entry whose encoding is damaged, and they need no spare host in the right zone. |
| The scheme, before the stored size is known | The first 8 blocks predict it. | The declared size would give a compressible file of 10 MB sixteen fragments on hard disks, which no conversion narrows. |
| A body that may be a duplicate | It waits in the local spool, and never leaves the node. | Streaming it costs 1.5 network bytes for each byte, and all of its compression. |
| No memory for a stripe | Spool the body, and wait for memory once it has arrived. | Waiting first lets 10 slow clients hold all of a node's memory. Replicas would triple the work just when the node is busiest. |

With three zones, the codes have no spare fragment beyond a zone, so every failure during an upload leads to replicas.

## Simulation

Large seeds save one content through three nodes at once, and kill, pause or stall up to three hosts in the middle of a body. At each such
acknowledgement, copies of the disks must yield the content without any two machines and without any zone.

**A wrong guess.** The first version relied on concurrent saves to reach the refusal of a second encoding, and never did in 81 attempts:
with blocks of 256 bytes, every body is small enough to take a claim. The saves now bypass the claim, as a registry push does.

A mutation that links after a refusal survived 30 seeds, and was dropped. It is harmless unless the winner's fragments are lost within
the race.
