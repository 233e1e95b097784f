# One planner for redundancy

## Problem

"Two whole copies" was written in six files, and the third replica of popular content had its own trigger, scan and
task. Erasure coding adds new content, growth, shrinkage and old clusters as further reasons to change an entry.

## How a leader finds the entries to convert

Only the last option was built. The others were rejected by reasoning, without measurements.

| Option | Verdict |
|---|---|
| A queue row for each new entry | Small clusters would pay a second command for each save to remove it. It finds nothing after growth or an upgrade. |
| The holder of a pending blob requests the encoding | Costs small clusters nothing, but nobody knows the length of the queue, and growth needs a lookup for every fragment. |
| A leader scans its shard at its start and after each change of members | The cost follows all data, at every failover. |
| A table of entries by scheme, rounded size and popularity | Kept. One more row in each `Commit` and no further command. The state machine knows no policy, and one seek for each class gives the queue and the tolerated failures. |

## Third replicas in batches

The general step costs a lookup, two rounds of probes and a command for each entry. Adding a replica unlists nothing, so
the leader instead copies 64 entries at once from its own rows, and lists them with one log write.

Eight nodes on an 8-core VM, after `bench small-new --count 20000 --keep`, until `encoding_queued_count` was 0. The runs
alternated, and the times include the wait of one to two epochs of 10 s.

| Variant | CPU of all nodes per file, ms | Seconds |
|---|---|---|
| The general step, 16 at a time | 3.4, 3.0, 2.7 | 20, 16, 17 |
| Batches | 0.9, 1.2, 1.0 | 16, 15, 16 |

## Which hosts count

Counting only usable hosts turns an outage into a change of scheme: with one of three zones dead, everything would be
encoded as `rs(4,4)` and then back. Eight hosts with two dead would trim their third replicas. Dead hosts therefore
count for the choice, and only bound the width.

By the plain rule for zones, one host with a mistyped zone among 400 leaves no code that fits, and 1.25 bytes per byte
become 3. Codes therefore ignore zones that together have under an eighth of the hosts.

## Wrong guesses

| Guess | What happened |
|---|---|
| An existing code can always stay | A test saved 600 KiB of zeros whose replicas were not compressed yet. The encoder compressed them into six tiny fragments. A code is now replaced if its fragments are under a quarter of the minimum. |
| Five voters stay when two of eight hosts die | The shards went back to three, and `tolerated_host_failures` showed 1 after the repair. The threshold was off by one. |
| Any repair may go on to encode | The repair of a dead host would spend its slots on encodings while other entries had one replica. A review added that in a full cluster which has just grown, the wider code cannot be placed, so nothing would be repaired or rebalanced. Only the converter changes a code. |
| A fragment on a moved disk can be listed in place, under its new node | The same command queues the deletion of that blob ID on the old node. A review found that it removes the listed file if the disk moves back. The fragment is now copied to a new ID. |
| A node needs a new audit only if it has seen its own content confined to a zone | Two seeds in 2,000 kept both replicas in one zone. The logs suggest that a trim during the other zone's outage had confined blobs that were already confirmed. Any period with one zone counts again. |
| The deletions for a removed node can be dropped | One seed in 6,000 kept an orphan on a displaced node that had returned, beside a partitioned node that could still see it as removed. That cause is inferred from the log. The leader now refreshes its members first. |
| One figure for tolerated failures is enough | It is always 1 under load, because new content has two replicas. The alert uses a second one without that content. |

## A status that was healthy too early

A misplaced new blob stayed pending and requested its repair, but only the full audit set `content_misplaced`. A test
hid that with a sleep of 15 s. The pending pass now sets the problem too, as does an audit that is due because a zone has
become usable, and the test checks the placement as soon as the status is healthy.
