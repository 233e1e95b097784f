# Audits by sums

## Maintained sums

The first design, below, computed its sums from all rows in each audit and at each start. That took 14 s for the catalog of
20 million fragments alone, and a full host has 164 million. A save could not pay a further state write or point read.

### Blobs against the index (1c48c81)

| Option | Result |
|---|---|
| Cached sums that a write invalidates | Not built. Fingerprints are uniform: by arithmetic, a daily change of 3% invalidates 98% of the ranges of 128 blobs. |
| Stored sums for each node in the index | Not built. They add a state write for each blob and voter, and every split must divide them. |
| Sums in memory on both sides | Not built. Each start would read the catalog. |
| **Stored in the catalog, and in memory on the index leader** | Chosen. A node writes one more small row when it confirms or deletes a blob. A new leader, a split or a move costs one scan of that shard's lists. |

Fixed buckets need no protocol to agree on ranges, and the parts of a bucket in two shards add up. A restart of all nodes still
reads the index's lists once. The first version skipped the rest of a shard after 1,024 differing buckets; its test had fewer.
A second reading found that (80ba000).

### Links against refs (2198106)

| Option | Result |
|---|---|
| Maintained buckets by hash, compared until each has once been equal | Not built. Every shard needs every bucket, and at the design peak the changes during one collection outnumber them. |
| An invertible Bloom filter | Not built. It too must be as large as the changes in progress, and yields no path. |
| **One sum, with dated addends** | Chosen. Both sides date a change alike, so the sums up to a past epoch are a consistent cut. |

A single sum needs no division at a split, and is part of the state that a checkpoint writes anyway. It does not locate a
difference, so real damage costs one full comparison. A release had no epoch, and its outbox row gained one. Log entries from before
an upgrade do not count, because some voters applied them without a sum.

The price is that a damaged row or a wrong ref count is found by one audit in 30, and not by each. Pebble's checksums
already catch damage on the disk, which leaves faults of memory and of the code.

### Placement (c0e2682)

The marker that the first design rejected became safe with a count of each member's zone changes in the control shard.
A marker in the control shard itself was not built: a delayed command could set it after confined content had cleared it.

### Holes (d0f3ea8)

`fsck --verify` had passed on a build that punched no holes. It now compares each extent's holes, from `SEEK_HOLE`, with the catalog.
`st_blocks` was not used, since it includes preallocation and the file system's own blocks. The difference counts as garbage, so
the finding clears by a compaction.

### Left in proportion to files

Blobs with their own file are listed at each start and checked in each audit, since nothing else reveals a deleted file.
With a `--disk`, those are the blobs on the SSD and the small fragments of format 2. Retention rereads blocks with old files that a rule keeps.

### Results

The [figures](../docs/performance.md#restart-and-audits) are of 4744cd3, on an 8-core VM. No earlier build ran beside it.

| Node with 20 million fragments | Goal | Result |
|---|---|---|
| Start until healthy | 30 s | 5.1 to 7.4 s, or 10.3 to 11.7 s with all nodes |
| RSS | The caches plus 1 GiB | The caches plus 425 MiB at most |
| Disk time of audits | Under 1% | No read with cached inodes. At 8 ms each, the 400 reads of a cold start are 0.001% of a day of four disks. |

- With all data directories on one disk, the first cold comparison took 14 s. That disk was then too full for a healthy status.
- A start of one node of four still reads 43 to 62% of its rows in the index, because leaders move away and back. With 24 nodes
  that share should be smaller, which is not measured. The pause of 20 ms for each shard remains too.
- The restart with 12 million paths takes 3.3 to 4.2 s against 2.8 to 3.0 s before, on another VM, and 7 to 14 CPU-seconds against 11 to 15.
- For about a minute after the load, each audit still read a few thousand rows, and then none. The cause was not traced; unresolved
  pending blobs would explain it.
- A build with one more log line (fb2392d) timed the audit of 12 million links. It took 2 ms when idle and at most 209 ms on the
  saturated cluster, and none of 18 audits read rows. A scrub of the links is not measured.

Four deliberate faults were tried on the directed tests. Two survived: sums that ignore removals, because an empty bucket has no rows
to count, and a scrub that keeps the catalog's sums, because a start restored the deleted row. Both fail a test now.

## The first design

A restart of 4 nodes with 12 million paths took 121 s and 430 CPU-seconds on 704c5f7 until the status was healthy. Each node
checked every listed blob against its disk, and looked up the entry of every local blob twice more: for unlisted blobs and
for their placement. It paused 20 ms between pages. Every new namespace leader also read all its links for the usage sums.
Daily, each link was looked up in the index and each ref in the namespace. Retention listed its whole prefix about hourly.

### Blobs against the index

| Option | Result |
|---|---|
| Drop the pauses | Not built. The point reads remain, and compete with the first requests. |
| Sums that every command maintains, on the node and in the index | Not built. They add a state write for each blob and voter, must be divided at every split, and cannot see a damaged row, so a sequential pass would be needed too. |
| **Sums computed in one sequential pass on each side** | Chosen. Nothing is stored, so nothing drifts. |

The cost still grows with the blobs, but each is one step of an iterator. A range that spans two index shards always
differs, which costs at most 128 rows for each shard. In one zone with distinct hosts, the placement audit is skipped.
With several zones it still looks up every blob in the background. A durable "audited" marker was considered and dropped:
an old disk image restores it, although other nodes may have moved their blobs into that zone meanwhile.

### Links against refs

Links are ordered by path and refs by fingerprint, and no snapshot spans shards. Any write during a pass makes a sum differ.

| Option | Result |
|---|---|
| Sums by path range | Not built. With many projects that write at once, every range differs. |
| Sums for each pair of shards | Not built. Their number is quadratic, and all shards would have to scan at the same time. |
| **Buckets by hash, summed on one node** | Chosen. A write selects one bucket, which has about 128 refs of a full shard. |

The passes send 8 bytes for each link and ref. One unavailable shard now delays the whole comparison. Its cost is not measured.

### Retention and usage

The usage blocks already had the time of their oldest link, so retention skips those that cannot hold an expired file.
A removal does not raise that time. Blocks with old files that a rule keeps, or with paths of all ages, are still read by
each scan. The blocks are now built on the first query, so a cluster without quotas or retention never pays for them.

### Measurements

Four nodes, 16-byte files, 70% duplicates and a warm page cache. All nodes stop gracefully and start together, as in
`scripts/measure-restart.sh`. The changes were not measured separately.

| Machine | Paths | Build | Seconds until healthy | CPU-seconds until then |
|---|---|---|---|---|
| 32-core VM, alternately | 8.4 million | f5a212d, the commit before | 76.6, 78.0, 85.7 | 205, 169, 207 |
| | | 32d1e99 | 2.9, 4.0, 3.0 | 18, 13, 12 |
| 8-core VM, in turn | 12 million | 704c5f7, one run | 105.0 | 263 |
| | | With sums, on the upgraded data | 2.8, 2.8, 3.0 | 15, 11, 12 |

The fill on the 32-core VM was cut at its time limit. A node with 20 million blobs is not measured.
