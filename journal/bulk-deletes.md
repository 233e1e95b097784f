# Saves beside a mass delete

## Problem

One `rm -r` of a million paths raised the p99 of other jobs' saves thirtyfold. It filled the cores with releases, reclamation and compactions, and its log entries had
hundreds of commands, behind which a save waited.

## Options

| Option | Result |
|---|---|
| Slow the delivery of releases | Not built. The outbox then fills, and its backpressure delays the saves of the same shard too. |
| Give background entries a fixed share of a core | Not built. A leader sees a fifth of the cost of its entries, and cannot know how many cores its followers have. |
| Apply commands outside the Raft loop | Not built. It does not help when the cores are full, and a save still waits for the earlier entries of its shard. |
| **Pace the two sources,** batches of deletes and reclamation | Chosen. All other work follows from them, so no backlog forms. |

`pacing.PaceRemovals` reuses the congestion control of the repairs. It acts only on batches of over 64 rows, and only within 30 s of a small save or read on the node. Single deletes
never wait, and a batch waits at most 10 s.

## Result

`PATH_COUNT=500000 SECONDS_EACH=35 scripts/measure-mass-delete.sh`, with 8 nodes on 8 cores of an otherwise idle 32-core VM. The runs alternated.

| Three runs | Without pacing | With it |
|---|---|---|
| p99 of 100 new saves a second, alone, ms | 10.8; 12.2; 11.2 | 9.2; 10.9; 27.3 |
| Their p50 beside `rm -r` | 88; 214; 79 | 6.2; 6.0; 6.4 |
| Their p99 beside it | 957; 1,317; 622 | 26; 24; 46 |
| That p99, over the one alone | 89; 108; 56 | 2.8; 2.2; 1.7 |
| Paths deleted a second | 15,600; 21,500; 17,600 | 3,900; 3,800; 3,800 |

The goal of 2x is missed in two runs of three. The deletes ran at about the lowest rate, 500 a second on each node, so the control still saw queues. A lower rate would close the
gap, but `rm -r` beside saves already takes 4.7 times as long. The remaining delay was not profiled. The releases of 250 ms still travel as one entry for each index shard.

## Background requests in parts

A leader can apply those releases and their acknowledgements as successive entries of 64 commands, so that a save waits for one of them. "Apply a large background request in parts" has that, and "Apply a background
request as one entry again" removes it.

One cluster of 8 nodes on 8 cores of a quiet VM was filled with a million paths. It then restarted with each variant in turn, and ran the script's steps: 8 s of saves alone, and 22 s beside `rm -r`.

| Three runs | One entry | Parts |
|---|---|---|
| p99 of saves alone, ms | 11.6; 11.3; 12.8 | 13.0; 13.7; 15.5 |
| Their p99 beside `rm -r` | 36; 35; 48 | 34; 29; 33 |
| That p99, over the one alone | 3.1; 3.1; 3.7 | 2.6; 2.1; 2.1 |
| Paths deleted a second | 3,600; 3,000; 3,100 | 2,900; 2,900; 2,800 |

**Both miss the goal.** The parts lowered the p99 by 7 to 31%, and deleted 3 to 19% less. Their ratios are flattered by a higher p99 alone, for which we know no cause; each run inherited the reclamation of the previous one. They also
multiply the entries of acquisitions, whose number bounds [a fill](scattered-batches.md), and we did not measure that cost. They might be worth it for releases alone.

Even with entries that apply in about a millisecond, a save beside the deletes takes 16 to 20 ms more at the p99, so the length of the entries is the smaller cause. Checkpoints and compactions are the untested suspects.
