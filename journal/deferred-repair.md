# Deferred repairs and announced maintenance

## Problem

Three minutes of silence started the rebuild of everything on a host. That reads up to 122 TB, or 2.4 PB for a rack (calculated), and a rack that
returns after 20 minutes makes all of it useless. Nearly all those bytes are `rs(16,4)`, which still tolerates three failures.

## Decision

One rule covers a failure and a maintenance. Content waits if it stays *readable* after one more failure, and is not *lost* by two. For a failure
both count the live hosts, so it means "tolerates two". The disks of a host in maintenance count for the second, so three replicas with one there wait too,
and two permanent losses still destroy nothing if that host returns.

| Question | Options | Choice |
|---|---|---|
| Where is the rule? | In the planner, for every repair; or only in the scan for dead nodes | The scan. In the planner, each queued request would probe and defer every 3 s for half an hour. A request also means that something else is wrong, which the prediction from the members cannot see. |
| Who measures 30 minutes? | The detector's accumulated silence; each index leader's clock; a deadline in the member record | The record. The silence costs a control write each second, and a leader's timer restarts at each election. The control leader clears the deadline, so the planner has no clock. |
| What waits during a maintenance? | Only what tolerates two; everything | Neither. The first makes an announcement useless for small files. The second would leave content on its last reachable copy for a day. |
| One of three zones | The rule; no repair at all | No repair until the maintenance ends, through the existing exception for mass failures. All coded content has exactly k fragments then, so the rule would rebuild the whole cluster. This is the one case in which endangered content waits. |
| Order among shards | A semaphore in order of arrival; one by tolerance | By tolerance. A pass was ordered only within its shard, and shared the slots evenly with drains and rebalancing. |

## What else had to change

- A dead host lowers the number of usable hosts. With too few for a code, the converter recoded *all* content, whatever the scan had deferred. It now
  counts the awaited hosts for codes that content already has.
- The scan of dead nodes ran every 3 s under load, which was cheap only because the repair emptied it. With waiting entries it takes at most 2% of a leader's time, unless a node dies.
- `node remove` of a dead host would have been refused for half an hour. It now ends the delay.
- A quorum's time is zero after a forced recovery, so the first version would never have ended a deadline then. The leader uses the time by which tokens expire.

Duplicates and trees needed nothing. Content that tolerates two failures has exactly the margin with which a duplicate reads no bytes, and
the margin report names only content that tolerates none. While two hosts are awaited, each report keeps scanning their rows, as it does during any repair of two.

## Tests

The simulation kills one or two hosts with a delay of an hour, and computes the tolerances from the entries without the planner. Of 300 seeds, it caught
`deferral-without-margin` and `deferral-outlasts-maintenance` in the second, and `deferral-without-spare-blob`, which needs two announced hosts with one content, in the 257th.

Its first runs passed and proved nothing: the generated codec lacked the two new fields, so no deadline survived the log. A test of the API found that.

The bytes that a real rack spares were not measured.
