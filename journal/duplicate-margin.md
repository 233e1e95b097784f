# A duplicate is a link again

## Problem

Since [corrupt copies once made a save discard good bytes](bugs/upload-discarded-for-corrupt-copies.md), every host hashed its blob for every duplicate. A save by
hash of a cold 1 GiB file took 455 ms and read 1,476 MB. 5,000 savers of one 256 MiB layer caused 352 GB of reads.

## Options

| Option | Verdict |
|---|---|
| A host remembers each verification for ten minutes | Rejected. Damage within that time, and one crash, would lose an acknowledged file with two replicas. |
| **Skip the hashing if the blobs that exist tolerate two failures** | Chosen. One undetected corruption and one crash leave the content readable, so P1 is unchanged. It needs no new message. |

The cost is that a duplicate no longer heals content whose copies are all damaged without anyone knowing. `X-Verify-Duplicates` keeps that for restores.

## Result

13 nodes on 4 cores of a busy machine, `rs(8,3)`, one run, after the blobs were dropped from the page cache:

| Save by hash | e0dbde8 | Now |
|---|---|---|
| 40 MB | 55 MB read | 3.2 ms at the median, nothing read |
| 1 GiB | 455 ms, 1,476 MB read | 5.1 ms, nothing read |

## Small duplicates

The margin needs the answers of all three hosts, and the verification those of the first two. We built both orders. The delayed hashing is in the commit "Add switches for alternative
designs of the save", and "Remove the switches for alternative designs of the save" removes it.

| | Hash at once (chosen up to 128 KiB) | Wait 20 ms for the margin, then hash |
|---|---|---|
| [Paused hosts](fewer-hosts-per-save.md#method): duplicates over 25 ms | 2.2, 4.6, 5.2% | 7.5, 8.6, 9.0% |
| Their p99 | 28, 57, 59 ms | 32, 50, 55 ms |
| [24 processes](fewer-hosts-per-save.md#method): the probe's share of the slowest 1% of duplicates | 9 to 19% in six runs | 23 to 24% in three |

That choice is for single saves. In a profile of four `put -r` of the Go source tree on 12 nodes, the hashing was 21% of the nodes' CPU time, a third of it decompression.
More than 32 contents that are probed together therefore wait for the margin. A slow host delays such a batch by 20 ms.

Larger content waits for the margin as long as its hashing would take, because a verification outlasts its caller and reads every blob.

## What the margin replaced

An upload that follows a slow verification usually puts replicas on a third host, so later saves have the margin. That made three special cases unnecessary: the verdicts that
a registry `HEAD` could reuse for a minute, the comparison of each entry with its first listing, and a second, longer wait beside 8 replicas. A large duplicate also lost a linearizable read.

We meant to remove the trust in fresh blobs entirely. Below 8 hosts, all waiters of a claim on slowly hashed content would then upload it. One flag remains for that: the save has seen a linearizable miss.

Below 8 hosts, each wave of pushers of a slowly hashed layer now uploads it until the first upload is listed. Before, only the first wave did, if the next came within a minute.

## Checks

The simulation damages one blob of a content, saves it again, and recovers copies of the disks. Only intact blobs count, and the content must survive the loss of any machine.
The mutation `rule-7-margin-of-one-failure` failed at seed 24.
