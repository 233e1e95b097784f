# The disk bytes of small blobs

## Problem

At the design peak, a new byte of a small file caused [10 to 14 bytes of disk writes](full-size.md), and the goal is 6. Three replicas are 3. We expected the zeros that precede small batches to be the rest of the segments' share.

## Compaction was the larger cost

Runs of a minute end before the first blob is reclaimed. `scripts/local-fleet.sh --shards 4 --rate 100 --seconds 100 --serve-flags '--reclaim-delay 4s --epoch-interval 2s'` shows the steady state instead. One run of each row:

| | Written to blob files for a request, kB | All writes for a new byte |
|---|---|---|
| 25 s with the default delays, so without reclamation | 17.3 | 8.7 |
| With reclamation | 43.7 | 19.1 |
| **With deferred compaction and merged holes** | **18.7** | **12.2** |

A request has about 3.4 kB of new content. A deleted record leaves about 4 KiB of slack, an eighth of its size, so the rule that keeps slack under 2.5% copied segments again and again while their blobs were still dying.

While small blobs arrive and a quarter of `--data` is free, a compaction now copies at most twice what it frees. The other rules apply again after 10 s without a new blob. Erasure does not wait. The price is space: the slack of
a node that is never idle can reach half of its small blobs' bytes. Adjacent records that are erased together also become one hole, which frees their shared blocks. The two changes were measured together.

Of the remaining 12.2, the blob files have 5.6, the write-ahead log 4.5, and Pebble's flushes and compactions 0.8. The rest are partial pages and inodes.

## The zeros stay

The zeros are about 1.8 for a new byte. A program appended 1,500 records with the sizes of `fleet` to one file for each variant in turn, with an fdatasync after each. Each cell has the p50 in ms, and the bytes
written for a byte. The machine was busy. The last two columns are loop devices, which exaggerate every further request, and count the device's bytes.

| Variant | ext4 without a journal, two runs | ext4 | XFS |
|---|---|---|---|
| **512 KiB of zeros ahead** | **0.42, 0.31; 2.0** | **0.88; 2.0** | **0.49; 2.0** |
| Append | 0.66, 0.48; 1.1 | 3.6; 1.8 | 2.4; 1.2 |
| `fallocate` | 0.65, 0.39; 1.1 | 3.2; 1.5 | 2.2; 1.2 |
| A sparse file | 0.53, 0.40; 1.1 | 3.3; 1.8 | 1.7; 1.3 |
| `fallocate`, and direct writes of whole blocks | 0.45, 0.32; 1.1 | 3.2; 1.4 | 1.6; 1.1 |

The last variant looked like the answer on the first file system. With a journal, every first write to a block needs a commit, whatever has allocated it. The sync then takes 3 to 4 times as long, and ext4's journal
writes back much of the saving. The seal is on the path of every new save, and at the design peak a node's zeros are a calculated 0.2 MB/s, so we kept them.

Two options remain. `FALLOC_FL_WRITE_ZEROES` of Linux 6.17 has the device provide written blocks for free, but none of our devices accepted it. A second, unpadded log for batches above 32 KiB would by calculation save 0.9 for a
new byte, and needs a second tail in the recovery.

## The host's part of a small read

In a profile of `fleet` on 24 nodes, the handler that sends a small blob had 2.4% of all CPU time. A third of that opened the segment, and a fifth copied the block into the response. Most reads are of new blobs, so they now
share the descriptor of the active segment, and the response keeps its pooled buffer until it is encoded. The handler then had 1.0%, in one further profile. Most of the rest is the catalog's row. Presence checks and
verifications still use the path, so they notice a segment that was removed or replaced.
