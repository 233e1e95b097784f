# The rate of coded reads

## Problem

A healthy read of a coded 256 MiB file had 0.80 to 0.88 of the rate of the previous release's replicas, and the goal is 1.
The VM was 30% idle during the read, so we assumed that the pipeline of blocks stalled.

## Options

All nodes were processes on one 8-core VM. Each figure is the median of nine reads after a restart, divided by that of
alternating reads of ad0dd7d, which were 1,170 to 1,780 MB/s. Runs of one build differ by up to 0.18.

| Step | 8 nodes, `rs(4,2)` | 24 nodes, `rs(16,4)` |
|---|---|---|
| Before | 0.81, 0.91 | |
| 1. Receive into the block, send cells in chunks of 128 KiB, encrypt without a copy, and route once for each read | 0.94, 0.95 | 0.86, 0.90 |
| 2. Also keep streams open between requests | 0.97, 1.00, 1.07 | 0.80 to 0.99 in nine runs, median 0.93 |
| 3. **Kept:** also let the client's socket queue 4 MiB | 1.04, 1.14, 1.14 | 1.01, 1.05, 1.07 |

Steps 1 and 2 lowered the CPU time of a read on 8 nodes from 1.10–1.19 times that of the replicas to 0.85–0.88.
The four parts of step 1 were measured only together, except for the chunks.

| Variant | Of step | Result |
|---|---|---|
| Read ahead by 32 blocks, or by 8, instead of 16 | 1 | 0.88, 0.91; and 0.85, 0.85 on 8 nodes |
| Whole cells instead of chunks | 1; 2 | 0.89, 0.95 on 8 nodes; 0.87 to 0.93 on 24. The chunks gain little, but take an eighth of the memory. |
| System calls of 256 or 512 KiB between peers | 2 | 0.83 to 0.96 on 24 nodes |
| The deep socket queue without step 2 | 1 | 0.91 on 24 nodes |
| At most four transfers at a time | 3 | 0.95 to 1.03 on 24 nodes |
| At most five transfers and three hashes | 3 | 0.92, 0.95 on 24 nodes |

## The wrong guess

The pipeline did not stall. Timers showed that the response spent 87 to 95% of its time in the write to the client, with
its next blocks ready. Its thread ran for 120 ms of a 215 ms read, and waited 65 ms for a CPU behind the other nodes.
More readahead therefore gained nothing, and one stream that pushes a whole fragment was not built.

The [limit of 256 KiB on unsent bytes](request-admission.md#unsent-bytes), which the previous release lacks, let the socket run
empty during those waits. With 4 MiB the thread also needs only 95 ms. Stalled clients must not all get such a queue, so at most 16
responses have one, and only after their first 2 MiB. HTTP/2 connections keep the short queue.

## Hazards

| Hazard | Response |
|---|---|
| A hedged attempt that has lost could still write into the block. | The attempt borrows the block through a channel, and the reader takes it back before it verifies the block. A local disk read cannot be canceled, so it borrows nothing. |
| Open streams would multiply the connections of stalled reads. | They belong to the node, and close after 500 ms without a request. |
| A read that does not route its blocks would hide a pull storm. | Each read registers the whole content. From the second reader within a minute on, blocks are routed as before. |

## An aborted read

An independent check saw one read fail 2 s after a duplicate upload had healed its content. Healed content moves twice: to new
replicas, and then to a new encoding. A read that refreshed its locations between the two gave up when the replicas vanished.
`TestReadFollowsHealedContentIntoItsNewEncoding` reproduces that. A read now follows every change until its timeout.
Twenty healings on real processes did not hit the race in the old build, so it is likely but not certain that the check saw this cause.
