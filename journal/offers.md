# Small bodies are offered to the hosts of their index shard

## Problem

On 400 hosts, a new small save took [2.5 times its limit](full-size.md#400-and-1000-hosts-with-six-voters), of which the limit's three round trips allow none for the lookup. That was 5 of the
typical save's 34 ms, and 116 of the 543 ms of the slowest 1%. A miss came only from the leader, so it could not be hedged. A duplicate paid a lookup too, since a coordinator of a large cluster has
seldom cached its content.

## Options

These are calculations for the workload `fleet`: a median of 16 KiB, a mean of 33, and 70% duplicates. Ten billion such files have about 100 TB of distinct small content.

| Design | Round trips; fsyncs in turn | Bytes written for a new byte | Stored | Verdict |
|---|---|---|---|---|
| Lookup, seal, then `Link` beside `Commit` | 4; 2 | 3, and the zeros ahead | 300 TB | The state before |
| The bytes in the index's log and rows, then `Link` | 4; 2 | 6 in logs, 6 in tables, and more with each compaction | 600 TB | Not built. The link must still follow the bytes, and a log write takes two round trips. A shard of a million entries would have 30 GB to send in each move. |
| The bytes go to the index leader, which seals and commits them | 4; 2 | 3 | 300 TB | Not built, for the same round trips. |
| The seal beside the lookup | 3; 2 | About 8, since most duplicates are not cached | 300 TB | [Measured earlier](round-trips.md). |
| Hosts by a hash of the fingerprint, which know only their own blobs | 3; 2 | 3 | 300 TB | Not built. They would seal every duplicate of content that a batch or a repair has put elsewhere. |
| **Three voters of the index shard, outside the log** | 3; 2 | 3 | 300 TB | Built and kept. |

A voter can answer the lookup from its own replica, and act on the answer at once. Nothing stored changes, so repair, drain, scrub, backup and `fsck` see ordinary replicas, and no snapshot or move of a shard
carries content. Content that is not on its group, after a batch or a move, costs what it did before, plus its bytes and four frames.

The limit of 64 KiB covers 87% of the files. It is an estimate: above it, three copies of a duplicate's bytes cost about as much CPU time as the two frames that an offer saves.

A host that has a replica of the shard also confirms its pending blobs there, without a call.

## Claims

An offer reaches no leader, so it takes no claim. Each host instead accepts one offer of a content in 10 s. That also covers a follower that has not yet learned of the `Commit`.
A save that loses asks the leader, and names its rival, for which the leader makes it wait as for a holder.

If three saves win one host each, all wait for 200 ms, and then take the claim as usual. An offer beside a claimed upload of the same content lists a second set of blobs, which repair trims.

## Checks

The model needed no change: it already lets a save upload whatever the index holds, and use a lookup of any age. The simulation offers all small bodies on most nodes. It found the mutation
`offer-hit-with-current-epoch` at seed 88, and `offer-links-one-replica` at seed 26.
