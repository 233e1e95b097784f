# When a tree's save may skip the probes

This is part of the [design of trees](tree-reclamation.md). It is an argument, and neither the model nor a measurement has checked it.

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

## The mark

A content has the *full margin* if its listed blobs tolerate two failures: three replicas, or k+2 fragments, on distinct hosts. A subtree entry is *marked* if each content below
it, nodes included, has at some time been listed and confirmed with the full margin.

- `Stage` marks a node if each of its children is marked, lies below a marked subtree, or was just probed or sealed with the full margin. From 8 hosts on, a tree's save waits
  for the third replica of its new content until the hedge delay, so that this is the rule.
- The mark reaches the subtree entry with the registration, a second or two later. The hold and the root's link therefore have it too, and an unchanged save asks no index shard.
- After a check that found the full margin below an unmarked node, the new link has the mark, and `MarkMargin` gives it to the entries. The save does not wait for that.
- A mark stores control's suspension version plus one, and is void under any other. A forced recovery thus clears all marks.

Content below a mark cannot be reclaimed, and rule 9 trims only down to a complete scheme. Its list loses the full margin only if the cluster shrinks or fills. The `Relist` that
does so puts the entry in a table of *degraded* entries, until its margin returns or it is reclaimed.

## The report

A node is *impaired* if control finds it suspect, dead or stopping, if it has an offline disk, or if it has not audited its blobs since its start. The leader of the first index shard sends
that set to all index leaders, at most once an epoch and only on request. Each answers after a linearizable read with its *exceptions*:

- the degraded entries;
- the entries with the full margin whose blobs on unimpaired nodes lack P1's margin: two replicas, or k+1 fragments. A queued repair counts as one more missing blob, as for `ok-to-stop`.

A leader finds them as `EvaluateOutage` does. It scans only if two impaired nodes are listed, and keeps the result while the set and its rows for those nodes are the same. The *margin report* has the impaired
nodes and up to 4,096 exceptions. It is *incomplete* if there are more, or if a shard has not answered.

A report is *usable* for 3 epochs of the monotonic clock from the coordinator's request for it, and its collection starts no more than one epoch before that. It is not usable if it is incomplete, if the coordinator
knows two impaired nodes that it lacks, or below 8 hosts. A node refreshes its copy in the background while it saves trees.

## The check before `Link`

| State | Action |
|---|---|
| The root is marked, and a usable report has no exception | Nothing. |
| It has exceptions | Read the nodes, and probe the contents that are exceptions. The node caches the verdict by root and set of exceptions. |
| The root is not marked | Descend through the unmarked nodes, and probe their contents. Treat each marked subtree as above. |
| No usable report, or the save asks for verification | Look up and probe all contents, in batches. |

A probe is that of a duplicate, so it hashes content without the full margin unless the save is a copy. What the same request has sealed or probed is not probed again. For content that lacks P1's margin,
the answer lists the paths and the nodes, and the client sends their bytes and publishes again. A copy waits for a repair instead. A node whose subtree entry is [damaged](tree-operations.md#forced-recovery) is listed likewise.
The check covers what the save itself staged hours ago too, and is repeated if the report has become unusable when `Link` returns.

Below 8 hosts, content has two replicas, so every save and copy of a tree probes all of it.

## Argument

The promises assume any number of crashes and partitions, and one lost, corrupted or restored disk at a time.

1. A content below a mark that is not degraded is listed with the full margin. Each listed blob was confirmed or sealed, by the mark and by rule 9.
2. A host that is down still has its blobs, unless it has the one faulty disk. At most one of those blobs is therefore gone, and P1's margin remains. This needs no clock.
3. On 1,000 hosts, one faulty disk at a time is too weak an assumption. The report therefore counts every impaired node as lost, and the content still has P1's margin. Only a failure within the
   last 4 epochs, or one that nobody has detected, can take that away, and only together with another one among the same content's hosts. The content then still has a copy, and repair restores it.
4. A content that the report names, or that is not below a mark, is probed as any duplicate is.

The cost is step 3: a probe would have noticed that second failure at once. P2 does not depend on probes, P3 follows from the `Commit` before `Stage`, and P4 to P6 concern entries, which do not know about trees.
A node's removal needs no check of confirmers here, because it ends only when no entry lists the node.

## How often the probes are skipped

An exception needs two impaired hosts with replicas of one content, or more with fragments. With 8 rings, a host shares groups of three with about 32 of 999 others. Five impaired hosts
then have such a pair with a **calculated** chance of 28%, and the pair shares far more than 4,096 contents.

A dead host stops counting once its replicas are repaired, which takes the least redundant first. A suspect one is not repaired at all today. So one more trigger is needed: **an index leader queues the repair of each exception that it
finds.** If a host goes down every 6 minutes beside four others, one in eight forms a pair. At a guessed minute for that repair, 2% of the time has no usable report. Restarts by zone form no pair.

## Safety rule 7, as it will read

> **A link is a write too.** Before `Link`, two distinct hosts freshly confirm or seal a replica. For an erasure code that needs k fragments, k+1 hosts confirm one. Otherwise the save takes the
> client's bytes if it has them, or waits for a repair and probes again. `Link` names those hosts, and its leader withholds the acknowledgement if one has been removed. An *auxiliary* link needs only readable content.
> **For a tree, this holds for each file and node, and the index lists their blobs first. A content needs no probe if it is below a marked subtree, and a usable margin report does not name it.**

A tree's `Link` and `Stage` name the distinct hosts of all their probes and seals.
