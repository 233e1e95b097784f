# A rolling change of zones

## Problem

The soak's fault "change zones" restarts 14 loaded nodes one at a time with new zones, and waits for a healthy status
after each. With seed 6063 it took 705 s in one run and 443 s in another, on an 8-core VM. The goal for convergence is 300 s.

## Cause

We suspected content, because each intermediate layout can call for another code, and a node re-encoded one file at a time.
That guess was wrong. In 18 samples, 29 to 165 of about 4,000 contents were queued for encoding, and every sample had the problem
`voters_misplaced`. The duration was also a sum of 14 waits, not one convergence.

A voter's move to another zone was scheduled like a move that only improves the balance. Each shard drew a delay from a window
of up to 11 s, and drew it again at every check, which the soak runs twice a second. The delay was therefore exponential, with
the window as its mean. The 113 shards moved 2 to 7 voters a second, and the last one after a restart often took 45 s.

## Options

| Option | Result |
|---|---|
| Move at once, as after the death of a host | Not built. The first host of a new zone would get a snapshot of every shard at the same moment. |
| **Draw a position in the window once.** The window is the time in which the hosts of the target zone can take a voter of every shard. | 81 s for the same fault and seed, in one run |

## Re-encoding

That run also had two changes to re-encoding, whose own gain was not measured.

- A code that no longer fits the zones or the hosts shared the one slow slot of widening. Such content does not survive the loss of a
  zone, or blocks a drain, so it now gets the slots of first encodings.
- Widening takes up to eight small files at a time, since they mostly wait for round trips and fsyncs.

## Leader changes

Each of those restarts moves index leaders, and a new leader started its encodings again. A file whose encoding takes longer
than the time between two leader changes would never have been coded.

| Option | Result |
|---|---|
| The old leader finishes its jobs | Not built. It fails when that process dies, and the new leader would start duplicates. |
| Record the job in the index | Not built. It adds a log write for each file, and state to clean up. |
| **The job waits on its own host for the next caller** | The fingerprint selects that host, so the next leader finds the job. Only one caller gets the result, because a second could list blobs that were unlisted and deleted meanwhile. |

A restart of the encoder or of a fragment's host still restarts the job.
