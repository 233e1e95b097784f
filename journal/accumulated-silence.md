# Silence across control leaders

## Problem

With `--dead-timeout 30s`, a killed node was never declared dead while the control leader was paused for 4 s
in every 24. Each pause and each election restarted all timeouts.

## Options

| Option | Verdict |
|---|---|
| Record when a member became suspect | Depends on clocks, and counts the time without a leader: after a power cut, a node that boots a little later is dead at once. |
| Put the observed silence in the member's record | Each update is an fsync on every node. |
| Pass it between the voters in memory | A second way to replicate state, beside the log. |
| One row of the control shard that is not mirrored | Kept. One log entry a second while a member is silent, and none otherwise. |

Only the last was built. Adding up every observed instant would be wrong: a healthy node needs a few seconds
to find a new leader, so many short terms would declare it dead. A period therefore counts only once the
member has been silent in it for some time.

That time was first the suspect timeout of 5 s. The process harness then paused the leader for 4 s in every 9,
and no period ever counted. It is now 2 s, just over a heartbeat interval. Any heartbeat clears the total.
