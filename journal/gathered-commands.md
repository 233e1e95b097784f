# Gathering background commands

## Problem

A file of the full-size mix caused about six log entries, and clients waited for two and a bit: the link, the delete and the `Commit` of new content. The others were acquisitions,
releases and their acknowledgements. Each cost every voter a wakeup and an fsync. Senders batch by shard, but the rows of one namespace shard go to hundreds of index shards, so a
batch had one row.

## Options

| Option | Result |
|---|---|
| Longer passes at the sender | Not built. A namespace shard with ten rows a second would have to wait for minutes to have two for one index shard. |
| The index answers at once, and the sender confirms in its next pass | Not built. It doubles the calls. |
| Cancel an acquisition against the release of the same ref | Not built. A new leader cannot know that the acquisition was never sent, and real files live for longer than a pass. |
| **The receiving leader holds the request** until its next entry, for at most a second | Chosen. No stored format changes, and an answer still means that the command has applied. |

The request carries the delay, because only the sender knows its backlog. A fixed second would have capped a namespace shard at about 16,000 rows a second, by its batches in flight.
The delay therefore falls to zero as the outboxes approach their limit.

The router had to learn of the delay too. It regards a call as late after 20 ms, and then asks the followers for a successor 40 times a second. It had been doing that for every waiter of
the watermark, whose query blocks for a second by design: by the code, 16,000 calls a second to four hosts on a cluster of 400. That query now names its wait.

The collector also raised the floors in up to 100 batches, one after the other, so that their writes would not coincide. One step thus took the sum of 100 latencies, which probably
caused the timeouts of the watermark at full size. The batches now run at once, with delays that spread over the second. Neither change to the watermark was measured by itself.

## Result

`scripts/local-fleet.sh --shards 46 --rate 150 --serve-flags '--reclaim-delay 10s'` gives 12 nodes the load for each node and shard of the design peak. The variants took turns in three
rounds, on a machine that other programs kept busy, so the latencies say nothing. All have appends to a quorum first.

| For a request | No gathering | Gathering | That, and checkpoints after 15 s instead of 3 |
|---|---|---|---|
| Log entries | 0.91; 1.00; 1.00 | 0.47; 0.48; 0.49 | 0.48; 0.48; 0.50 |
| Those of the index | 0.43; 0.43; 0.43 | 0.11; 0.11; 0.12 | 0.11; 0.11; 0.12 |
| Fsyncs of the write-ahead log | 2.9; 2.9; 3.4 | 1.8; 1.8; 1.6 | 1.8; 1.7; 1.9 |
| Raft messages | 6.1; 7.6; 7.3 | 3.6; 4.0; 4.5 | 4.0; 4.3; 4.2 |
| CPU, ms | 4.4; 4.4; 4.5 | 3.9; 3.1; 3.7 | 4.0; 3.7; 3.9 |
| kB written | 49; 48; 47 | 45; 39; 35 | 45; 37; 37 |

Nearly all remaining entries are those that clients wait for. With 500 shards and 60 saves a second, one run before the appends to a quorum saved only a fifth of the fsyncs, since an
index shard then gets a command every two seconds.

The later checkpoint shows no gain here. It stayed because outbox rows now live for up to three seconds: without it, `TestWorkOfSingleRequests` counts 7% more rows written to Pebble for a save.

That test's measurement now lasts 90 s instead of 40, to include the later checkpoints. Its limits for goroutines and allocations rose with it, by up to 40% for reads and deletes: those two counters
cover the whole process, and the subtraction of the idle work is inexact.

## What is left

- Each acquisition and release is still one call. A batch of 200 files could group them by host.
- The index leaders' periodic scans, for health, reclaimable bytes and conversions, took 9% of that profile before third replicas were written during the save. Each is limited for its shard, and not for its node.
- A host confirms a pending blob by a linearizable lookup, which is three calls.
