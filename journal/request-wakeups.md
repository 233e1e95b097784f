# The cost of a request with six voters

## Problem

Six voters raised a request at the design peak from 11.2 to 14.7 frames, and to 3.65 ms of CPU time on 96 hosts. The goal is 1.5 ms. [The last attempt](request-cost.md) ended with a flat
profile, and with the advice to remove frames. A temporary counter on 20 nodes with five voters gave the calls to shards by cause, for a request:

| Call | Count | Call | Count |
|---|---|---|---|
| Resolve a path, with its witnesses | 0.65 | Acquire; release | 0.14; 0.14 |
| Stale lookup, mostly for reads | 0.39 | Linearizable lookup of pending blobs, with its witnesses | 0.11 |
| Link; unlink | 0.17; 0.17 | `Commit`; `Relist` | 0.06; 0.06 |

In `perf` of that run, the Go scheduler took 18%, the runtime's monitor 7%, the replicas' loops 13%, the log's writers 12%, and HTTP 10%. The kernel had 43%.

## Changes

| Change | Description |
|---|---|
| [Chain](witness-chain.md) | One message visits the witnesses. |
| [Hint](replica-hints.md) | A small read needs no lookup. |
| Stale lookups | A pending blob is confirmed without witnesses. A hit of any age was true once, and whatever unlists the blob later also queues its deletion. A miss still goes through the fence. |
| Tasks | Each log entry woke about ten tasks of its leader, which each slept on a timer and scanned an empty table. A queue now waits for its own table, and passes share the node's ticks. An index shard's health is measured every 2 s instead of 0.25, unless members change or are down. |
| Huge pages | `MADV_COLLAPSE` on the program's code and constants. The first start of a binary takes 0.2 s more, and its 40 MB stay in memory. |
| Own goroutine | A read or a delete that finds its lane free makes its call itself. |

## Measurements

Two clusters of 20 nodes and about 60 shards ran `fleet --rate 40 --count 500` at the same time on 4 cores, which other programs also used. One had all changes, and the other lacked some.
They swapped their data in each run. A request cost 3.6 to 5.3 ms, so only the ratio within a pair means anything.

| Without | CPU for a request, over that with all | Further frames |
|---|---|---|
| All six | 1.06; 1.10; 1.11 | 0.9; 1.0; 1.9 |
| Chain | 1.05; 1.00; 1.06 | 1.7; 0.9; 1.9 |
| Hint | 1.02; 1.05; 1.00 | 0.4; 0.7; 0.3 |
| Stale lookups | 1.02; 1.02; 0.98 | 0.9; 1.2; 0.1 |
| Tasks | 1.04; 1.00; 1.10 | |
| Huge pages | 1.03; 1.06; 1.01 | |
| Own goroutine | 1.01; 0.99; 1.02 | |

Each change is near the noise of about 3%, and the last shows no gain. Eleven such clusters at 80 saves a second on a quiet 32-core VM gave 3.96 ms and 12.6 frames with all, and 4.40 ms and 15.0
before. That is one run: the other five [collapsed](slow-cluster-backoff.md). On 96 hosts, one run each, a request fell from 14.7 to 12.4 frames and from 3.65 to 3.47 ms. That includes changes to Raft.

Twelve nodes on a 32-core VM, in three alternating runs. *With* includes the [barrier](batched-saves.md#one-probe-and-one-seal-for-each-host) and the [margin](duplicate-margin.md#small-duplicates) of
batches. The VM waited for its host three times as long in the last run with the changes as in any other.

| | Without | With | Goal |
|---|---|---|---|
| 64 clients: CPU for a read, ms | 1.15; 1.01; 1.04 | 0.81; 0.87; 0.94 | 0.4 |
| Reads a second | 16,500; 19,500; 17,800 | 22,300; 19,000; 16,300 | |
| Frames for a read | 7.9 | 6.2 | |
| 64 clients: CPU for a save, ms | 3.4; 2.9; 3.1 | 3.0; 3.0; 3.5 | 1.2 |
| One client: p50 of a duplicate, ms | 2.8; 2.7; 2.4 | 2.4; 2.4; 3.2 | 1.6 |
| One client: p50 of a new file, ms | 4.2; 3.9; 4.0 | 3.8; 3.8; 4.9 | 2.5 |
| `put -r`: CPU for a new file, ms | 1.79; 1.12; 1.29 | 1.13; 1.24; 1.28 | about 0.35 |
| `put -r`: CPU for a duplicate, ms | 0.72; 0.58; 0.63 | 0.35; 0.44; 0.37 | about 0.15 |

Reads and batches of duplicates gain. Single saves do not, and **all these goals are missed.**

## Tried and not kept

| Variant | Result |
|---|---|
| `GOMAXPROCS=1`, in which no goroutine wakes a thread | 3.37 ms against 3.96, and 44 context switches against 67, in one run. That bounds what removing all further handoffs can gain: about 15%. |
| Huge pages for the heap too | 9% against 5% for the code alone, in one pair each. The kernel would fill the pages that the runtime has returned. |
| The kernel's default timer slack | One client's duplicates took 2.5; 2.9; 2.9 ms. The slack is not their latency. |
| Profile-guided optimization, with the profile of `local-fleet.sh --profile` | 0.99; 1.01; 0.96; 1.00 of the CPU time, in four simultaneous pairs of 16 nodes. Every build of a new profile would compile all dependencies again. |

### Larger index shards

With eight times the rows, the cluster above had 4 index shards instead of 33. A request took 3.74 ms and 11.6 frames against 3.96 and 12.6, in one run.

We kept the size. At the design peak, index entries are 0.09 for a request, and 0.08 of those are the `Commit` of new content, which no size removes. A batch of 200 files would
still reach over 100 of the 160 shards that 2 billion paths leave. Index leaders also direct all repairs and encodings, and 160 of them would leave most of 400 hosts without that work.
We did not measure such shards' repairs or snapshots. Splits by load did become [less eager](scattered-batches.md).

### Not built

| Idea | Reason, by calculation |
|---|---|
| One call for each host instead of each shard | Among 400 hosts, 200 files still reach about 150, and each shard still writes its entry. |
| Background calls wait for the next write to their peer | They are under one frame of a request, and about a quarter would find a write within 0.5 s. |
| A probe beside its link | It [left dangling paths](round-trips.md#the-speculative-link-is-removed). |

## What stands in the way

| Goal | Measurement |
|---|---|
| CPU at the design peak | A request still has 12.4 frames and 1.8 fsyncs of the log, at about 0.25 ms each on average, although [a further frame costs less](witness-chain.md#the-leader-as-the-end-of-the-chain). The goal allows six. The link of a read alone is 6 frames, and reads are two thirds of the requests. |
| CPU for a save | 14 frames, and a link and a ref that six voters each apply. Without any handoff it would be about 2.5 ms. |
| One client | A duplicate has three round trips and an fsync in turn. Overlapping the probe was [worth 0.5 ms](round-trips.md), and the bytes in the log 0.8 ms for a new file. Neither reaches its goal. |
| `put -r` | Applying and storing the commands was a third of a profile of new files with five voters, or 0.45 ms for each. That alone exceeds the goal. A [tree](tree-measurements.md) needs no link for each file. |
