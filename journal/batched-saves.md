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
