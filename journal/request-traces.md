# Traces of requests

## Problem

A save that took 4 s left no line in any log. Saves share their calls, and a shared call runs in a context that belongs
to no request, so a timer in the request's context would not see it. The budget is 2% of the save rate.

## Options

Only the chosen design was built. The others were rejected by reasoning, without a measurement.

| Option | Result |
|---|---|
| Sampled spans | A request is known to be slow only when it ends, so all must be recorded. |
| A list of events | It grows with the blocks of a download and the files of a batch. |
| A tree of steps with their calls | It needs a context for each step. A stream opens in one step and waits in another, so the tree would blame the wrong one. |
| **Totals by step, method and peer** | At most 96 timers. A batch has its own trace, which it adds to each of its requests before it passes them on. |

A timer counts the time during which at least one call was in progress, so parallel calls do not add up to more than the
request. A call is recorded when it starts: a hedged call to a paused peer has not ended when the line is written.
Probes pass through a second queue, so each waiter carries its trace.

The access log opens its path for each flush. That replaces a signal handler, and works with both kinds of rotation.

## Cost

`go test ./internal/api/gateway -bench RequestLog` sends a request with four shared steps through the gateway, on a
shared 2-core VM, in two runs. It includes the gateway's earlier work, and a batch for each step that no other save
shares, so it is an upper bound for such a save.

| Case | Time per request |
|---|---|
| Default | 5.7 and 5.8 µs |
| With `--access-log` | 8.7 and 9.2 µs |

A batch request pays once for each call, and not for each file. The save rates before and after were not compared.

## Limits

A shard's call names the leader. If that waits for a quorum, the line does not name the silent followers.
