# Checksums of the replicas in production

## Problem

Decoders skip unknown fields, so a change that misses the version gate makes an old follower diverge silently. A wrong ref count on one
replica deletes a shared copy once that replica leads. Only the simulation compared replicas, and it runs one binary. The audits read
the leader's rows alone.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is hashed | A scan of a snapshot | A sum that each write updates cannot see a row that was damaged later, and each write would have to read the old value. |
| When a replica scans | At a command, if the caller has announced it before | At every such command, each replay of a log would scan again for nobody. |
| Schedule | An offset within the interval, from the shard's ID | The other audits' timer restarts with each leader, so a shard with a daily election would rarely be compared. |
| Where a report lives | Control, by key range | In the shard, it would depend on the rows in doubt. By shard ID, a split could move the difference to a half without a report. |
| Remedy | The operator stops the node | A drain adds the new replica first, from a snapshot of the leader, which may be the one that differs. An automatic removal would destroy the evidence of a bug, and trust a majority that may have copied the damage. |

These were argued, not built. The remedy is tested on 3, 4 and 8 hosts, with the differing replica as the leader. Its price is that
the repair of all the node's blobs starts too. A command that replaces one replica would be cheaper.

## Equal rows with different bytes

With raw bytes, all five fixtures of formats 1 to 4 report differences. So does a loaded cluster that ran e0dbde8 beside the current
binary and was then finalized. Decoding and encoding again would only move the problem to the next release, whose encoder appends more
fields. The canonical form drops trailing zero fields instead. The first version of it was wrong or incomplete in five ways:

| Found by | Case | Rule |
|---|---|---|
| A property test | A link's metadata is a Go map, which each replica encodes in another order. | Sort the entries. |
| Reading | MessagePack encodes records and slices alike, so `[7, 0]` equalled `[7]`. | Tables with slices or pointers declare their type. |
| Flipping bits | A shorter array header among trailing zeros made a row undecodable, with the same canonical form. | Declared types are also decoded. |
| Reading | A recorded result holds an encoded response, and that of a copy holds encoded attributes. | Both are made canonical. |
| The fixture `format-1-under-load` | Three recorded results had an entry on the replica that applied them with format 1, and none where the log was replayed. | The responses of the two-minute results were omitted. |
| The upgrade from 704c5f7 after a crash, in 2 of 5 runs | The replay of a release records the success of its acquisition, which format 2 did not. `fsck` reported diverged index shards for 150 s. | The two-minute results are omitted whole. |

The checksum cannot see a difference in those results, in the text of a recorded error, in `Descriptor.Origin`, or in zero elements
at the end of a slice within a recorded response.

## Cost

`go test ./internal/storage/fsm -run - -bench Million -benchmem`, on two cores of an AMD EPYC, with an 8 MiB block cache and the tables in the page cache:

| For each replica of a million links | |
|---|---|
| Scan without pauses, three runs | 1.04, 1.04 and 1.08 s |
| Allocations | 413 MB, in 2.2 million objects |
| Pauses | 976 of 5 ms, so about 6 s in all, at 18% of a core |
| In the Raft loop | One log entry, a Pebble snapshot and a constant-time clone of the write-back table |

The total with pauses is calculated, as is the rest: a node with 19 such replicas spends 20 s of CPU a day, and about 100 s of the five
minutes after a finalization. The effect of a scan on the latency of saves, through the block cache or the collector, is not measured.

## Simulation

A node that logs a difference fails the seed. With the simulation's own comparison turned off, the mutation `follower-miscounts` is
reported by the production check at seed 1. So is `checksum-ignores-buffered-rows`, a false report.
