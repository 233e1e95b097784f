# Where we depart from the Raft library

## Problem

A review of 704c5f7 lost an acknowledged write with a partition and no disk fault. To let followers apply 16 entries
at a time, `roundCommit` rounded down the commit index of each append. Its exception for membership changes covered only
those that the leader had proposed itself. A new leader therefore hid the commit of one that it had inherited, and a
follower campaigned on a configuration that was two changes old.

We had treated the commit index as news that may come late. In this library it is also what keeps a candidate's
configuration within one change of its log. So we listed [every departure](../docs/internals/shards.md#departures-from-the-raft-library),
and read each against the source of v3.7.0.

## Options for the split brain

| Option | Verdict |
|---|---|
| Start the exception at the new leader's last index | It passes the reproduction. Rejected: safety would still rest on an edit of Raft's output. |
| Send the commit index as Raft sets it | Kept (92a3bd3). Rounding had gained [10 to 23%](save-cost.md#results) of the saves on 4 cores. |

## Two more bugs

Neither had failed a seed. Each has a directed test that fails without its fix.

**A merge that awaits a snapshot.** A replica that cannot apply a merge stops there, but told Raft that the whole batch
was applied. With membership changes later in that batch, it could campaign on an old configuration. Since 59bb1b8 it
reports nothing.

**A ReadIndex request from an earlier term.** Raft holds the requests of a new leader until its first commit, and `reset`
does not clear them. If that replica leads again, they are confirmed in the later term. Our request contexts began at 1
in each term, so the responses to heartbeats that preceded a read could confirm it. A leader that pauses with those
responses in flight would then serve a stale read. The context now includes the term.
`TestReadIndexOfAnEarlierTermConfirmsNoRead` fails 20 of 20 runs without that.

## What the others gain

A departure stays only with an argument for its safety, and a measured gain or a test that needs it.

| Departure | Gain |
|---|---|
| No append that only announces a commit | [Saves per host](scale-measurements.md#messages-per-save) rose from 195 to 212 on 8 hosts, and from 77 to 95 on 64. It gained [nothing on 4](small-save-latency.md), and once [stalled a follower](review-regressions.md). |
| One probe for each tick | A resumed follower stalled its shard for [20 to 44 ms instead of 120 to 240](silence-detection.md#what-failed). |
| Early elections | The longest save with a paused leader fell from 1,551 to 170 ms, together with the other uses of [silence detection](silence-detection.md). |
| Ranked pre-votes, and the repeat of a split vote | The worst of 800 simulated failovers took 171 ms. Without the repeat, 12 would have waited for an election timeout. |
| A campaign when a recovering follower ends the term | In 9 runs on a simulated network without delay, the shard had no leader for less than 1 ms, against 500 to 900 ms. |
| A repeated `MsgTimeoutNow` | It removed a save of [500 to 600 ms](save-cost.md#the-tail-of-a-new-cluster) from a third of new clusters. |
| Idle shards | See [idle-cost.md](idle-cost.md) and [cold-paths.md](cold-paths.md). |
| Witnesses | [9% more reads](round-trips.md#reads), and a round trip less. |
| The recovery filter, and the end of a term | They keep the promises under [an old disk](recovery-handshake.md) and [a twin](incarnations.md). |
| `commitThrough`, and snapshots from a candidate | Without each, [seeds lost a quorum for good](simulation-findings.md). |

`roundCommit` is the only one that was removed. It was also the only one that changed a field that Raft reads.

## The argument that took longest

A snapshot or `commitThrough` can tell a replica in term 3 of a commit from term 4, which plain Raft never does. The
replica then answers the deposed leader of term 3 with its commit index, and so acknowledges entries that it does not
have. That leader still cannot commit a conflicting entry. Its quorum includes a replica that elected the leader of
term 4, and that one either acknowledged the entry before it voted, or ignores term 3.
