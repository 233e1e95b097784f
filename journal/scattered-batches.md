# Batches that reach every index shard

## Problem

The fill of 400 hosts cost 2.4 ms of CPU for a file, and ended its first minute with 118 index shards. Fingerprints are hashes, so a batch of 200 files sends a lookup and a `Commit` or two to
nearly every index shard. Each `Commit` got a log entry of its own, with six messages and four fsyncs.

A split made that worse. It halves a leader's keys, but both halves still get a call from most batches. And while most nodes lead nothing, any leader with 1 ms of queueing counts as hot, and
split from 312 keys a second.

## Changes

| Change | Rule |
|---|---|
| Shared entries | While an index leader has two unapplied requests, further ones wait for those and share the next entry. Two that overlap by chance do not wait, and at the design peak a shard gets four a second. The wait ends after 20 ms, for voters that are far apart. |
| Fewer splits | Up to four keys of one request count as one operation, and a hot node splits an index shard only from half of `--split-rate`. |
| Later hashing | While calls are slow, a batch waits up to 260 ms before it has the hosts hash, or links a part of its files. That had happened after 20 ms, which most batches then exceed. |
| A later barrier | The [barrier](batched-saves.md#one-probe-and-one-seal-for-each-host) opened at the moment at which the late lookups were hedged. While calls are slow, it now waits for those answers. |

A first version also stopped the eager splits at one index shard for 16 hosts. That would have left a young cluster with too few index voters for [offers](../docs/internals/architecture.md#offers), and
single requests gain nothing by it.

## Measurements

`scripts/local-fleet.sh --preset fill --seconds 35`, alternately on a quiet 32-core VM. The first run without the changes and the last with them waited most for the VM's host.

| 84 nodes on 28 cores | Without | Shared entries and fewer splits |
|---|---|---|
| Files a second | 12,300; 17,100; 17,900 | 17,200; 18,900; 19,200 |
| CPU for a file, ms | 1.62; 1.33; 1.34 | 1.13; 1.01; 1.02 |
| Index shards at the end | 49; 47; 47 | 13; 15; 14 |
| For a batch: frames | 866; 898; 927 | 563; 520; 505 |
| Entries in the index | 22; 25; 27 | 4.0; 3.8; 3.8 |
| Fsyncs | 106; 97; 98 | 57; 54; 50 |
| p99 of a batch, s | 5.3; 3.6; 3.6 | 2.9; 3.1; 3.4 |

The two were not timed separately. With 14 shards, a batch had a `Commit` for nearly each, so the shared entries alone removed about three quarters of the index's entries.

**The rate gained less than the cost fell.** A third of the cores stayed idle, and a batch waited 620 to 690 ms for its slowest `Commit`, against 510 to 780 before. In one run, one index leader was the slowest
peer of half of the batches. It shared its core with two other nodes.

For the other two changes, two clusters of 16 nodes ran `fleet-fill --clients 16` for 25 s at the same time on 4 busy cores. Compare within a row.

| For a batch, without and with | CPU, ms | Probes | Entries in the namespace |
|---|---|---|---|
| Later hashing | 173 and 161 | 55 and 49 | 7.4 and 5.6 |
| The same again | 179 and 157 | 58 and 47 | 7.6 and 5.7 |
| The later barrier, beside the later hashing | 214 and 188 | 54 and 34 | 6.3 and 4.5 |
| Both | 209 and 159 | 57 and 39 | 7.1 and 4.4 |

## Tried and not kept

Searches in the [write-back table](write-back-table.md) are 12% of the CPU time of `put -r`, and most of that is the comparison of keys. We stored the first 16 bytes of each key in the tree's nodes. The share went
from 12.4 to 11.4% for new files, and from 5.8 to 6.8% for duplicates, in one profile each. The keys of the namespace share longer prefixes. That was not committed.

## What stands in the way

| Goal | Measurement |
|---|---|
| A fill of 200,000 files a second on 400 cores | That allows 2 ms for a file, with the kernel, the generators and stolen time. Probes are now over half of the frames, and grow with the hosts: 140 duplicates have their replicas on about 260 of 400. The first seconds are bound by one namespace leader. |
| `put -r` at 0.35 ms for a new file | Applying the commands on six voters is 31% of 1.1 ms, and compression 12%. Those two alone exceed the goal. |
