# A bound on the backlog of conversions

## Problem

Nothing slowed the saves when conversions fell behind. Twelve nodes acknowledged 1,100 new files of 256 KiB a second, and converted 220.
[Coded uploads](inline-coding.md) removed the backlog of files from 4 MiB on, and [the third replica](third-replica.md) made the
remaining one cost space instead of safety: 3 bytes for each byte in place of 1.25 to 1.5.

## Options

| Option | Verdict |
|---|---|
| Delay the `Commit` at a leader that is behind, as full outboxes do | Not built. Small saves share that call, and would wait too. |
| Delay the seal of each save that will need a conversion | Not built. A delay limits only clients that wait for their answers. And when conversions stall because a zone is down, it would slow the saves without ending the stall. |
| **Code those saves during the upload** | Kept. The backlog has no inflow at any rate, and each save pays for its own work. If too few hosts answer, the save writes replicas as before. |

A leader counts as far behind only while a pass over a class takes more than 5 s. The age alone would also hold for one entry whose
conversion keeps failing. The threshold is 5 minutes, because the pacing of encodings stops yielding to small saves after 4.

The signal travels with the miss of a lookup, which precedes each seal, so it costs no message.

A test with slow conversions shows the switch in both directions, and the simulation codes small saves in every large seed. No real cluster was
overloaded for the 5 minutes, so the rate of saves in that state is not measured.

## The time with two replicas

`scripts/measure-large-saves.sh bin/dedupvol 'window 16000 300 sustained'` saves 300 files beside a closed loop of 64 clients, and polls
their entries. On 12 nodes and 32 cores, the p99 from the acknowledgement to the third listed replica was 57, 68 and 38 ms, and the longest 86 ms.
Those times include the start of `curl`. No node failed. After a coordinator's crash, the conversion adds the replica in 10 to 30 s.
