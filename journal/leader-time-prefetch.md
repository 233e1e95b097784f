# The leader's time is fetched beside the offer

## Problem

A command must carry [a time of its leader](../docs/internals/architecture.md), so that an abandoned write cannot undo a later one. A router learned that time only from the answer to a command, so the leader returned the first
command of each router in each term. A few routers and shards pay that once. 400 routers and 890 namespace shards are 356,000 pairs, and the design peak has 540,000 writes a minute.

By calculation from the skew of `fleet`, 30% of the links of the first minute on [400 hosts](full-size.md#400-and-1000-hosts-with-offers) took that further round trip, and 15% of the second. We did not count them, but a
request made 1.90 calls to shards in the first and 1.72 in the second. Each handover starts this again for its shard, and [those are now more frequent](stolen-time.md).

## Options

| Option | Verdict |
|---|---|
| The answers to reads carry the time | Not built. A read does not pass through the replica's goroutine, which owns the time, and a save often precedes the first read of its directory. |
| The directory of shards carries it | Not built. It arrives seconds after an election, and a busy leader forgets that far back within a minute. |
| **A single save requests it beside its first step** | Kept. The request replaces the returned command, and also follows a redirect and opens the connection. |

The link waits for a running request, which began earlier than the link could have been returned. That request ends after the suspicion delay, because only a late command has a leader replaced. A failover of a shard that the router has not
written to can therefore start up to 20 ms later. Deletes, copies of trees and batches have no earlier step, or too many shards, and are unchanged.

Safety needs only that the router knew the time before it last checked its client, whatever call brought it. `TestAbandonedWriteWithAPrefetchedTimeDoesNotUndoALaterWrite` fails with a time from the future. Its first version did so in only
8 of 10 runs, because it did not check that its delayed delete had carried a valid time. A second path in the same request now must be deleted. The simulation
cannot see that, because its histories let a write with an unknown outcome apply at any time.

## Results

[In simulated time](../docs/internals/benchmarking.md#latency-in-simulated-time), with 3,000 files, 40 nodes and 32 namespace shards, three runs each:

| ms | Without | With |
|---|---|---|
| New save, p50 | 15.7; 16.3; 16.0 | 14.9; 14.9; 14.8 |
| Duplicate, p50 | 12.9; 13.1; 13.2 | 12.4; 12.2; 12.1 |
| New save, p99 | 81; 102; 97 | 103; 84; 107 |
| Round trip, p99 | 58; 85; 85 | 88; 73; 72 |

The p50 falls by 7%, and the p99s differ by their noise. On 24 processes of a busy machine, no difference was beyond the noise, and the calls to shards stayed at 1.8 for a request.
