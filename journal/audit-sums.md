# Audits by sums

## Problem

A restart of 4 nodes with 12 million paths took 121 s and 430 CPU-seconds on 704c5f7 until the status was healthy. Each node
checked every listed blob against its disk, and looked up the entry of every local blob twice more: for unlisted blobs and
for their placement. It paused 20 ms between pages. Every new namespace leader also read all its links for the usage sums.
Daily, each link was looked up in the index and each ref in the namespace. Retention listed its whole prefix about hourly.

## Blobs against the index

| Option | Result |
|---|---|
| Drop the pauses | Not built. The point reads remain, and compete with the first requests. |
| Sums that every command maintains, on the node and in the index | Not built. They add a state write for each blob and voter, must be divided at every split, and cannot see a damaged row, so a sequential pass would be needed too. |
| **Sums computed in one sequential pass on each side** | Chosen. Nothing is stored, so nothing drifts. |

The cost still grows with the blobs, but each is one step of an iterator. A range that spans two index shards always
differs, which costs at most 128 rows for each shard. In one zone with distinct hosts, the placement audit is skipped.
With several zones it still looks up every blob in the background. A durable "audited" marker was considered and dropped:
an old disk image restores it, although other nodes may have moved their blobs into that zone meanwhile.

## Links against refs

Links are ordered by path and refs by fingerprint, and no snapshot spans shards. Any write during a pass makes a sum differ.

| Option | Result |
|---|---|
| Sums by path range | Not built. With many projects that write at once, every range differs. |
| Sums for each pair of shards | Not built. Their number is quadratic, and all shards would have to scan at the same time. |
| **Buckets by hash, summed on one node** | Chosen. A write selects one bucket, which has about 128 refs of a full shard. |

The passes send 8 bytes for each link and ref. One unavailable shard now delays the whole comparison. Its cost is not measured.

## Retention and usage

The usage blocks already had the time of their oldest link, so retention skips those that cannot hold an expired file.
A removal does not raise that time. Blocks with old files that a rule keeps, or with paths of all ages, are still read by
each scan. The blocks are now built on the first query, so a cluster without quotas or retention never pays for them.

## Measurements

Four nodes, 16-byte files, 70% duplicates and a warm page cache. All nodes stop gracefully and start together, as in
`scripts/measure-restart.sh`. The changes were not measured separately.

| Machine | Paths | Build | Seconds until healthy | CPU-seconds until then |
|---|---|---|---|---|
| 32-core VM, alternately | 8.4 million | f5a212d, the commit before | 76.6, 78.0, 85.7 | 205, 169, 207 |
| | | 32d1e99 | 2.9, 4.0, 3.0 | 18, 13, 12 |
| 8-core VM, in turn | 12 million | 704c5f7, one run | 105.0 | 263 |
| | | With sums, on the upgraded data | 2.8, 2.8, 3.0 | 15, 11, 12 |

The fill on the 32-core VM was cut at its time limit. A node with 20 million blobs is not measured.
