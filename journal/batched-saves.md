# Batched saves

## Problem

A CI job saves a directory. On 704c5f7 `/v1/batch` started a goroutine and a whole save for each file, so a duplicate in a tree cost
0.83 ms of CPU on 12 nodes, and nearly as many proposals and frames as a single save. [Merging only the calls](save-cost.md) of
concurrent saves had gained nothing, because each save kept its goroutines, timers and contexts.

## Options

| Option | Result |
|---|---|
| The request's goroutine runs each step for its whole batch, in turn | Rejected by reasoning. It is the simplest, but merging single requests then makes strangers wait for each other's slowest shard or host: one index shard without a quorum would delay unrelated saves by the router's 10 s. |
| The same, and stragglers leave after a timeout | Rejected by reasoning. Under overload every call is late, so all files would leave, each with a goroutine, exactly when that is dearest. |
| **A lane for each step and destination** | Chosen. A save is data that moves from lane to lane. A dead shard blocks only its own lane. |

The lanes and the probes use one `batching.Queue`, which replaced the prober's own.

## Details that were not obvious

- **Whose context does a shared call use?** Not the first request's: its cancellation would fail the others, and its token and memory
  budget would be charged for them. A shared call has an empty context that ends when all its requests have ended. A call of one
  request keeps that request's context.
- **A lost call must not hold its lane.** The first version started the stall timer when an item began to wait. A repeated probe then
  waited 50 ms behind a call that had been lost 500 ms earlier, which two tests of the prober noticed. The timeout now counts from the
  start of the youngest batch.
- **`Link` and `Commit` are two lanes.** In one, a duplicate would wait for the index shards of the new files beside it.
- **The quota is reserved before the seal,** without a wait. A save that does not fit the node's estimate leaves its batch.
- **A batch of hashes takes no claims.** Its response is what lets the client upload, so a batch that waited for one claim would hold
  all its others meanwhile, and two jobs with the same new files would wait for each other. Small bytes are cheap to send twice, and
  the claim of the second phase still keeps them from being stored twice.

## Single saves gain little

Twelve nodes on a 32-core VM with a busy host, three alternating runs of `small-duplicate --clients 512`, `cron` and `serial`. The
variants are the number of running batches of a lane, before the write-back table.

| Variant | Saves/s | CPU per save in ms | `cron`, p99 in ms | One client, p50 of a duplicate in ms |
|---|---|---|---|---|
| 704c5f7 | 10,876; 14,645; 14,839 | 1.92; 1.53; 1.55 | 663; 592; 520 | 2.36; 2.18; 2.13 |
| 1 | 16,300; 17,337; 12,827 | 1.34; 1.30; 1.50 | 473; 530; 584 | 2.71; 2.96; 2.83 |
| **2** | 15,792; 14,652; 14,892 | 1.42; 1.50; 1.44 | 465; 511; 490 | 2.74; 2.65; 2.31 |
| 8 | 14,617; 14,278; 16,393 | 1.54; 1.58; 1.43 | 562; 531; 483 | 2.64; 2.64; 2.31 |

We had expected 1.6x. One client is slower because its link no longer overlaps its probe, which was the
[speculation](round-trips.md) that could leave a dangling path.

200 saves that reach one node together make 21 calls, so the merging works. But 512 clients over 12 coordinators leave about 43 saves
on each, spread over some 20 lanes, and the coordinator's steps were never the cost. This profile is of all 12 nodes on an 8-core VM,
with the write-back table:

| Goroutines | Share | Can a batch share it? |
|---|---|---|
| Replicas: Raft, and applying each command on five voters | 26% | Only Raft's part |
| Peer connections | 16% | Yes |
| Handlers of peers, and local seals; mostly writes of the blob's bytes | 16% | Only the fsync |
| HTTP, and hashing the body | 12% | No |
| Pebble's flushes, compactions and log, and the Raft log | 9% | Only the fsync |
| The lanes | 8% | Yes |
| The Go scheduler | 8% | Partly |

## Trees

`scripts/measure-trees.sh` on 12 nodes and a 32-core VM, three alternating runs, before the write-back table. A cell has the files/s,
and then the nodes' CPU time for a file in ms.

| Commands | 704c5f7 | 6c9e346 |
|---|---|---|
| `put -r`, new | 7,938; 10,482; 12,911 and 2.68; 1.79; 1.60 | 20,533; 20,869; 23,813 and 0.88; 0.92; 0.87 |
| 8 `put -r`, duplicates | 19,194; 23,448; 23,118 and 0.94; 0.75; 0.75 | 44,402; 44,402; 42,393 and 0.36; 0.37; 0.36 |
| 4 `get -r` | 8,712; 6,983; 7,385 and 2.07; 2.24; 2.07 | 10,667; 9,494; 8,440 and 0.56; 0.50; 0.63 |
| 8 `rm -r` | 10,468; 33,759; 2,362 and 1.37; 0.67; 5.72 | 58,375; 60,371; 44,596 and 0.49; 0.48; 0.56 |

The slow deletes of 704c5f7 are the [collapse of the outbox](outbox-collapse.md). In a profile of the duplicates, the lanes take 4% and
the probes 3%. The replicas take 37%, and Pebble's flushes and compactions 12%: ten replicas apply each file, and a batch shares none
of that. That is the bound of this design, and why the [write-back table](write-back-table.md) followed. Both profiles also have much
time in `memmove` and `memclr`, which we attribute to the first touch of fresh memory in a short run; we did not confirm that.

## Reads and deletes

The first version merged only saves. A single read still asked the namespace leader and its witnesses by itself, and that leader was the
[suspect](tail-regressions.md) for the read p99. Reads and deletes now have lanes too: 1,200 concurrent requests make 43 calls.

## Hashes that scatter

With hundreds of index shards, each file of a job has its own lookup call. The alternative is one call for each host. We measured
first: `jobs --rate 30` on 12 nodes and an 8-core VM, one run each.

| Shards | CPU per job in ms | p50; p99 of a job in ms | Router and the leaders' handlers, share of the profile | All peer connections |
|---|---|---|---|---|
| 7 | 90 | 20; 69 | 3.7% | 20% |
| 672, with `--split-rows 1000` | 317 | 82; 549 | 2.1% | 9% |

The second run is not clean: such small shards split 82 times during it, and compactions took 32%. But grouping could save at most the last two
columns, and the connections also carry Raft's messages and the bytes. The acquisitions of a job still need one log write on each of
their shards. A call for each host would also let one shard without a leader delay the lookups of its neighbors. We did not build it.

A cleaner run of fe70f05 used `jobs --rate 10 --duration 10s` on two clusters of 12 nodes with 120,000 paths, alternately on one 8-core VM:

| Index shards; namespace shards | CPU of a run in s | p50 of a job in ms | p99 | CPU in 5 s after the runs, in s |
|---|---|---|---|---|
| 8; 1 | 20; 24; 26 | 24; 26; 35 | 72; 120; 113 | 0.3 |
| 246 to 261; 216 to 232 | 35; 49; 47 | 31; 31; 40 | 150; 207; 168 | 3.7 |

A scattered job takes 1.2 times as long at the median, and 1.5 to 2.1 times at the p99. It costs up to twice the CPU, of which about half of the
difference continues without jobs, partly because those shards were still splitting.

## One probe and one seal for each host

On 96 hosts, a batch of 200 files made 262 probes, 24 seals and 18 entries in the namespace. We had counted on the lanes to merge those. But each index shard
answers at its own time, a lane with few items starts them at once, and the groups never meet again. So the first option above was right for the files of one request.

A batch now holds its probes and seals until all its lookups have answered, or one suspicion delay has passed. Single requests still wait for nobody.
Two clusters of 28 nodes and 90 shards ran `fleet-fill --clients 1` at the same time on 4 busy cores, three times:

| For a batch of 200 | Without the barrier | With it |
|---|---|---|
| CPU, ms | 493; 414; 405 | 350; 398; 330 |
| p50, ms | 183; 157; 195 | 136; 169; 136 |
| Probes | 88; 67; 73 | 64; 42; 41 |
| Fsyncs of blobs | 40; 27; 33 | 7; 4; 3 |
| Entries in the namespace | 13; 12; 10 | 6; 3; 4 |
| Entries in the index | 67; 43; 62 | 43; 62; 41 |

The index remains: each shard with a new file writes an entry on four voters, and a call for each host would not change that. [Larger index shards](request-wakeups.md#larger-index-shards) would.

## Bursty traffic on few cores

Four nodes on five cores of an 8-core VM, with the load generator on the other three. Three VMs ran all builds twice, each in another
order. The bursts of `mixed --rate 150 --size 512KiB` overload those cores.

| Measure | ad0dd7d | 704c5f7 | e8d4cd1 |
|---|---|---|---|
| Reads, p99 in ms | 49; 17; 76; 71; 49; 37 | 26; 15; 34; 22; 42; 34 | 18; 21; 40; 57; 50; 36 |
| Duplicates, p99 in ms | 60; 29; 111; 85; 71; 64 | 41; 22; 63; 31; 60; 50 | 39; 45; 75; 98; 99; 74 |
| New files, p99 in ms | 76; 43; 161; 105; 105; 96 | 67; 42; 86; 57; 92; 79 | 49; 49; 97; 105; 118; 88 |
| `headline`, duplicates | 168; 154; 154; 168; 141; 119 | 200; 200; 168; 141; 119; 154 | 200; 154; 141; 130; 141; 130 |

The new build is worse than 704c5f7 in five of six pairs, for all three p99s. We did not find out why. A duplicate no longer overlaps its
probe, a request may wait up to 20 ms for its lane, and a checkpoint writes seconds of rows at once; each is a suspect.

Twelve more runs of each variant, on three other VMs, confirm the regression of duplicates and clear the lanes:

| Build; running batches of a lane | Duplicates, p99 in ms | Median | Reads, median p99 |
|---|---|---|---|
| 704c5f7 | 41; 14; 18; 26; 30; 29; 71; 51; 32; 26; 32; 23 | 30 | 17 |
| d1ed69b; 2 | 30; 24; 31; 36; 71; 82; 32; 85; 41; 78; 40; 26 | 38 | 19 |
| 8 | 32; 25; 41; 77; 57; 37; 19; 53; 66; 29; 30; 47 | 39 | 21 |
| 64 | 81; 20; 37; 38; 75; 52; 88; 64; 74; 103; 45; 37 | 58 | 33 |

### The lanes were the cause

That conclusion was wrong: bursts that saturate the cores vary too much to compare builds. The following runs use `--rate 70`, whose
bursts the same five cores just absorb.

- **Not the speculation.** 704c5f7 with it disabled had a p99 of duplicates of 20 ms, against 19 with it, as geometric means of 13 bursts.
  It does explain 0.5 ms of the p50.
- **Not CPU time.** A request of `mixed` cost 4.8 ms in both builds.
- **Not the prober's own queue.** With two running batches there, the slowest duplicates spent 8.2 ms in their probes instead of 8.5.
- **The access log showed the wait.** The slowest 5% of duplicates spent 22.4 ms in the link step, and only 15.8 ms of that in its call.

Twelve new clusters for each row, in rotating order, with two bursts each. p99s are geometric means, in ms.

| Build | Duplicates: p99; its range | p50 | Reads: p99 | New files: p99 |
|---|---|---|---|---|
| 704c5f7, first series | 22.5; 9–65 | 5.5 | 13.1 | 34.9 |
| Two running batches | 32.3; 17–62 | 6.6 | 15.1 | 41.8 |
| Sixteen | 25.6; 16–55 | 6.0 | 13.6 | 40.1 |
| 704c5f7, second series | 21.4; 13–48 | 5.5 | 12.8 | 36.1 |
| ad0dd7d | 25.9; 20–32 | 7.9 | 16.0 | 37.8 |
| **Two, once 16 items are running** (fe70f05) | 27.0; 12–72 | 6.8 | 15.0 | 38.2 |

The regression of duplicates thus fell from 1.44x to between 1.14x and 1.26x. Each mean is uncertain by about an eighth, and the rest is unexplained.

We had expected the limit on items to cost nothing under saturation. It does cost, presumably because a lane that has just drained sends
its next 16 items one by one. `small-duplicate` on four nodes with six cores, three runs each:

| Items that start at once | 512 clients: saves/s | CPU per save in ms | 128 clients: saves/s |
|---|---|---|---|
| 2, as before fe70f05 | 5,585; 6,298; 6,335 | 0.93; 0.88; 0.89 | 2,734; 3,511; 3,113 |
| 8 | 4,462; 5,530; 5,578 | 1.09; 0.98; 1.03 | 3,155; 3,250; 3,453 |
| **16** | 5,358; 5,299; 5,573 | 1.01; 1.03; 1.00 | 3,213; 3,337; 3,321 |

That is 13% more CPU, and 200 simultaneous saves make about 80 calls instead of 21. On 12 nodes, single saves now have
[the rate of 704c5f7](goals-small-saves.md#goals-at-4744cd3), where an earlier run had 1.25 times that. The change stays because the p99 of a
small save ranks above the load of a machine, and a client with many files has batches. Setting `minRunningItems` to zero reverses it.
