# When a tree's save may skip the probes

This is part of the [design of trees](tree-reclamation.md). [The manual](../docs/internals/trees.md#durability) has the rules and the argument. The model does not cover them.

## Problem

P1 says that an acknowledged file is durable on two hosts, and safety rule 7 therefore probes a duplicate's hosts. A reused subtree has 50,000 duplicates. On 1,000
hosts, some host is always down, and some new content always has just two replicas, so "all is healthy" is never true.

## Options

| Option | Verdict |
|---|---|
| Always probe, in batches | 50,000 lookups, and a call to every host, for an unchanged save. |
| Skip while `status` is healthy, or no host is down | Never true at full size. |
| Keep the hosts of its blobs with each subtree | Each repair and encoding would have to update all trees above the file. A large tree is on every host anyway. |
| Publish all content that tolerates fewer than two failures | That includes all new content: over 100,000 fingerprints at the peak. |
| **A mark on each subtree for the new content, and a report of the few contents that have since lost their margin** | Chosen. |

## What the implementation changed

| Planned | Built | Reason |
|---|---|---|
| A mark needs blobs that are listed and confirmed with the full margin. | Listed suffices. | Each listed blob was sealed once. One that is lost before the mark is no different from one that is lost after it. |
| The third replica is listed after the `Commit`, as for a file. | The save waits up to 500 ms for its seal, and one `Commit` lists all three. | A second log entry on each shard, for each request. |
| `MarkMargin` gives a mark to the subtrees that a check has verified. | Only the link gets it, and passes it to its root with its acquisition. | The next save takes its marks from the base. The nodes below stay unmarked in the index, which costs probes only if a later root lacks its mark again. |
| A mark has one level. | It has two: complete, and with margin. | A base is evidence for its children only if no recovery has followed its link. One number now says both. |
| The check covers what the save has staged, however recently. | A hold records that the save has confirmed all below it. That counts for 12 epochs. | Below 8 hosts a first save would have probed each file twice. |
| A queued repair counts as one more lost blob. | It does not. | With one of 8 hosts stopped on a young cluster, 503 of 1,334 contents were exceptions. They had queued repairs and no missing blob, and the unchanged save sent 196 kB between nodes instead of 6 kB. |
| | Content whose requested repair has found no source is an exception. | Without the previous rule, a save acknowledged a tree with a file that `fsck` had reported lost, and did not ask for it. |
| A node with an offline disk, or without an audit since its start, is impaired. | Only a suspect, dead or removed one is. | The members' records do not show the others. They are the one faulty disk of the promises. |
| Nodes refresh their report in the background. | Each save requests it. | [See below](#failures-that-nobody-has-noticed). |
| The leader queues the repair of each exception. | Not built | Two hosts that share a group share far more than the 4,096 contents of a report, so it would not end the fallback. |

## Failures that nobody has noticed

A coordinator first kept a report for 3 epochs, unless it knew of a newly suspect node. A host is suspect after 5 s, so a tree was acknowledged with one running copy of a file if two
hosts had failed just before. Under one lost disk at a time that is still durable, since the hosts return. But P6 allows two lost hosts, and the client had the bytes, which a file's save would have taken.

| Option | Verdict |
|---|---|
| Delay each acknowledgement until the heartbeats have covered its start | Seconds for each save, and it depends on the control leader. |
| Each coordinator pings all hosts | 1,000 pings for a save, and at 1,000 coordinators hardly any two saves share them. |
| Collect a new report for each save | A query of every index shard. |
| **The collector pings all hosts, once for all waiting saves** | Chosen. A save makes one call, and the coordinators need no cache. |

The ping's timeout is 1 s, not the 80 ms of a silent node: each change of the impaired set costs a collection, and two false verdicts would make saves probe whole trees. Until a hung host is suspect, saves
of trees therefore take 1 to 2 s longer. A report is reused only for the same set. With a superset, two hosts could return, take content and fail again behind a clean report.

`TestMarkedTreeAsksForAFileWhoseHostsAreDown` saves at once after two failures, and so does the simulation, which then requires two copies on the disks of the running hosts. Its mutation is `tree-report-skips-pings`.

## How often the probes are skipped

An exception needs two impaired hosts with replicas of one content, or more with fragments. With 8 rings, a host shares groups of three with about 32 of 999 others. Five impaired hosts
then have such a pair with a **calculated** chance of 28%, and two with 3%. A host is impaired from its failure until its replicas are repaired, which begins after 3 minutes. Hosts that have been down
for longer list nothing, and cost nothing. Restarts by zone form no pair.

`TestSavesUsuallySkipTheProbesWhileHostsKeepFailing` is a harder case, since most pairs of its 12 hosts share contents. A host fails every 80 s, each stays down for 240 s, and the
repair begins after 15 s. Three hosts are thus down at all times after the first 160 s. **None of 48 saves probed anything**, not even the one right after each failure. Two failures at once made the next save probe.

While there is a pair, each save of a tree looks up and probes all its contents. That writes no log entry. It is the cost of P1: the tree may have a file with one reachable replica.

## Measured

`TestWorkOfASaveFollowsItsChangeWhileAHostIsDown` has 8 nodes in one process, of which one is stopped, and 1,000 files in 334 nodes.

| Save | Bytes of all peer calls | Proposals |
|---|---|---|
| First | 972,000 | |
| Unchanged | 6,400, with the collection of the report | Under 10 |
| One file changed | Under a twentieth of the first | |

On 12 real nodes with 550 shards, an unchanged save of 48,116 files took 7 log entries and 0.1 s of their CPU. `put -r` took 40 s.
