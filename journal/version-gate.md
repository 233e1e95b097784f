# The version gate

## Problem

Each release up to e0dbde8 stopped all nodes, and could not be undone: peers had to have the same protocol version, and the first start
rewrote `FORMAT`. Relaxing the first check alone would have been unsafe. Decoders skip unknown trailing fields, so an old follower
ignores a new precondition and diverges silently. An unknown command ended its process, and again at each restart. Six different flags
told which release had logged a command.

That same skipping lets e0dbde8 be upgraded without a stop, although it knows nothing of a gate. A new binary sends `Version: 4`, and appends
what it supports. Once it sends 5, the old binary's own check refuses it.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Question | Option | Result |
|---|---|---|
| Where is the active version? | A record of the control shard, read from the mirror | The mirror lags. A follower could get an entry of version 5 before the record, with `FORMAT` still at 4. |
| | **In every header, and stored before the message is processed** | A receiver is never behind its sender. It costs one fsync in a node's life, and no control record is needed. |
| How does a node learn who supports 5? | A field of the member record or the heartbeat | Old relays and an old control leader decode and encode again, which drops the field. |
| | **Ask each node directly** | One round of calls for each command. |
| How many steps? | Check, then activate | The coordinator can activate and crash before it tells anyone. The operator sees 4 and rolls back some nodes. When it returns, the remaining new ones adopt 5 and refuse those. |
| | **Check, prepare, activate** | No node activates while a live one can roll back. An interrupted run ends the rollback without enabling anything, and must be repeated. |
| A node that is silent but not dead | Skip it | It may be in the middle of a rollback. |
| | **Refuse until `--dead-timeout`** | The operator waits 3 minutes at most. |
| An entry that a replica does not know | A new stopped state | A second way not to apply a log, with its own cases in elections and forced recovery. |
| | **The existing wait for a snapshot** | The replica still stores its log and votes, and hands over its leadership. |
| Mirrors that an old binary has stripped | Fetch them again after the finalization | Unnecessary if an old binary never receives a new field. A long poll that began at 4 could, so a response is checked against the version at its end. |

A node adopts a version only from its own cluster. Otherwise a reused address, or an empty node that had asked two clusters, could finalize
one of them by accident. For the same reason, a node without a cluster always starts at 4.

## The old flags

`Transaction.Version` derives versions 1 to 4 from the entry, and replaces `IsFormat1`, `IsBeforeFormat3` and the reads of `RecordsTimes`,
`KeepsGaps`, `MergesDefaultHosts` and `isFromFormat4`. Those are still written, because e0dbde8 reads them. An entry of a forced recovery has no
flags, so e0dbde8 applies it by the rules of format 2. The stamp therefore counts only from 5 on.

The rules of formats 1 to 3 stay. Their directories must open, and a stopped node's log holds the commands since its last checkpoint.

## Finding ungated changes

A load test alone misses most of them, since old nodes skip what they do not know. Three checks do not depend on a symptom.

| Check | Deliberate change | Result |
|---|---|---|
| The golden files: a new operation declares its version | A command without `RequireVersion` | The unit test names it. |
| Each encoded message is compared with the released golden files | `routing.Request.MaxDelay` set at version 4 | The rolling test fails after 4 s, at the canary. The simulation finds a like change in its first seed. |
| The rows of replicas that both binaries have written | An overwrite at version 4 no longer keeps `Created`, which needs no new field | The rolling test fails after 12 s, and prints the rows. |

What went wrong on the way:

- The comparison of rows first reported divergence in about half of its runs. I suspected a race between reading the rows and the applied
  index, and moved the read onto the replica's goroutine. That was no cause. Some SHA-256 values are valid MessagePack with an extension, and the
  comparison printed its pointer. A checksum had hidden that, so the test now compares the rows themselves.
- The check of messages fired for a gated command, which was encoded before the gate refused it.
- None of the three sees a valid value of an old field that the old release interprets differently. A restore wrote `Created = 1` at version 4,
  by which e0dbde8 would rank the file last after a rollback. An independent test found that. Enum values, tables and files are not checked
  at run time either.

## Measurement

`make measure-upgrade` runs 12 nodes in 3 zones as processes on one machine, here a 32-core AMD EPYC VM. The Go client saves 200 files of 1 to 64 KiB a
second at Poisson times, 30% of them duplicates, and reads each back. Latency counts from the time at which a save was due. Every restart follows
`ok-to-stop`. These runs omitted the final wait for `fsck`, and still read every file at the end.

| Phase | p99 of saves, run A | Run B | Longest save, A and B |
|---|---|---|---|
| e0dbde8 | 11.5 ms | 7.0 ms | 14, 44 ms |
| e0dbde8, restarted host by host | 16.1 | 8.2 | 112, 28 |
| Forward, host by host | 18.7 | 8.7 | 82, 51 |
| Back | 16.9 | 8.1 | 113, 60 |
| Forward again | 10.5 | 8.0 | 28, 27 |
| Back, zone by zone | 11.1 | 10.1 | 105, 31 |
| Forward, zone by zone | 12.9 | 10.1 | 194, 109 |
| All upgraded, at version 4 | 8.4 | 7.9 | 22, 29 |
| The finalization and the next 3 s | 8.8 | 7.3 | 17, 9 |
| Finalized | 7.5 | 8.3 | 23, 20 |

No request failed and no file was lost, in about 30,000 saves each. The worst phase had 1.6 and 1.4 times the usual p99, and a plain restart of
e0dbde8 had 1.4 and 1.2. The VM's CPUs waited for their host for 82 s in run A, and 1 s in run B. A third run, in which they waited for 514 s, passed
its limit of 200 s and printed nothing. An earlier run at 100 saves a second on a shared machine also lost nothing, with 2.0 times the usual p99 in the first
upgrade and 2.3 in the plain restart.

The two releases place and lead shards by slightly different rules, so a long canary might have moved replicas back and forth. It did not: with
6 of 12 idle nodes upgraded and 50 shards, the moves ended within 20 s of the last restart, with and without zones.
