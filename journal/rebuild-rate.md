# The rates of rebuilding and encoding

## Problem

A rebuild read 72 MB/s from each survivor of 8 hosts and 39 MB/s of 24, and the goal is 100. All nodes shared one saturated
8-core VM with a load of small saves. Only separate machines could show what else limits a rebuild, and whether encoding keeps up with the design peak.

## One VM, without small saves

| Build | 8 hosts, MB/s from each survivor | 24 hosts |
|---|---|---|
| [Open cell streams](coded-reads.md), and a limit of 125 MB/s for each node | 70, 97 | 40, 44 |
| The [pacer](background-pacing.md), with a limit of 250 MB/s | 116, 151, 192 | 73, 80, 94 |
| Also decoding on the sources, as below | 170 | 89 |

In a profile of 24 hosts, SHA-256 took 14% of the busy time, AES-GCM 12%, CRC32C 2% and decoding 2%. We kept the SHA-256 check
on the sources, although the receiver checks each cell's CRC32C too.

## Eight VMs with 2 cores

A rebuild ran on its target, and each of four index leaders directs 16. Goroutine dumps showed 47 to 53 of those 64 on one node.
That node had returned empty from an outage, so nearly every placement group chose it. Zones have the same effect, because a lost
fragment must stay in its zone.

| Option | Result, MB/s from each survivor; one run each |
|---|---|
| Decode on the target, in a cluster without an empty host; 7.3 GB rebuilt | 68. Two hosts were saturated, and four were 35 to 59% idle. |
| The same with one empty host; 2.0 GB | 52 |
| **Kept:** decode on the least busy of the target and the sources, with one empty host; 7.9 GB | 84. No host was more than 35% idle. |
| Choose another target when one is busy | Not built. It would add placement groups, and fill the empty host more slowly. |

Decoding on a source moves no more bytes when its own fragment is among the k that it reads, and 1/k more otherwise. It would also
multiply the lowest rate of the pacers, so a leader stops it when a rebuild reports congestion.

## Beside small saves

On the one VM, the first version of the pacer lowered the rate beside small saves to 3 MB/s on 8 hosts and 10 MB/s on 24. The p99 of those
saves fell from 103 to 20 ms and from 232 to 56 ms. The likely cause of the low rate is that paced copies of small blobs occupy the slots of the rebuilds.
A [separate rate for small repairs](background-pacing.md#cost) raised the 3 MB/s to 16.

## A wrong measurement

The first run at the design peak showed a median of 24 s from a save to its code. Each host derived its files from the second in which
it started, so all eight saved the same bytes. The small size of the next repair revealed that. With distinct files the median is 127 s.
