# Fewer round trips for a save and a read

## Problem

With up to 64 clients, a third of a 32-core VM is idle, and a request takes as long as its serial round trips.
A duplicate had three beyond the client's own, a new file four, and a read two.

Commit 192d140 has a prototype of each idea behind a switch, and f4e43bf removes those for saves. They did all the
work of their design, and handled none of its failures. Cells hold three alternating runs on a quiet 32-core VM.

## Saves of 16 KiB

| Variant | One client, p50 of a duplicate in ms | of a new file | 64 clients, new, saves/s | 70% duplicates |
|---|---|---|---|---|
| None | 2.43; 2.47; 2.95 | 4.01; 3.95; 4.20 | 8,506; 8,157; 8,015 | 11,431; 10,888; 11,363 |
| **Probe beside `Link`** | 2.05; 1.72; 2.12 | 3.63; 3.61; 4.49 | 8,573; 8,372; 7,825 | 12,941; 12,046; 11,269 |
| Seal beside the lookup, unless the entry is cached | 2.45; 2.86; 3.41 | 3.48; 3.93; 4.34 | 8,774; 8,255; 7,968 | 11,465; 11,099; 10,658 |
| Bytes in the `Link` entry, sealed afterwards | 3.06; 3.01; 3.44 | 3.21; 3.15; 3.72 | 3,819; 3,820; 3,582 | 10,132; 10,199; 9,838 |

The early seal gains nothing that shows, and writes two blobs for every duplicate that is not cached. Bytes in the
entry save a new file a fifth of its latency, and halve the rate: one Raft group then carries all content to three
hosts, through their memtables. Files below 16 KiB were not measured.

### The speculative link

Commit 3313922 builds the first variant. The hard case is an existing path. The link must be refused, since the probe
may fail, and an ordinary link must follow. Under an idempotency key both have one command ID.

| Option | Result |
|---|---|
| Do not record the refusal | A delayed copy of the command creates the path after a later delete. |
| Give the second link another ID | An attempt on another node may send only the second, and both then apply. |
| **Record the refusal, and let a command that is not speculative replace it** | Chosen. |

Such an overwrite waits for two log writes, so a node speculates only if its last two links created their paths.
The other cost is that a duplicate that cannot reach two hosts may have created its path, and then answers "outcome
unknown" instead of "unavailable".

## Reads

| Variant | One client, p50 in ms | 64 clients, reads/s | p99 in ms |
|---|---|---|---|
| ReadIndex | 0.93; 0.87; 1.27 | 30,727; 33,426; 33,687 | 5.7; 5.6; 4.8 |
| **The router asks followers for their terms** (f4e43bf) | 0.90; 0.84; 0.80 | 36,340; 35,278; 36,499 | 6.0; 5.8; 6.3 |

The rate gains 9%, and the p99 is no better. Two conditions are easy to miss. A report must carry a crash vector, or a
twin could vouch for a deposed leader. And a leader with an unapplied split must use ReadIndex, because its followers
may already have elected a leader for the right half. Locations still come from the cache or the index leader: a stale
replica would save a round trip only on a node's first read of a content.

## Checks

Random faults found a read that ignores its witnesses at seed 367 of one commit, and not in about 1,800 seeds of another.
One fault therefore pauses a leader and a coordinator past an election, and then reads through that coordinator. With
it, five searches took 36 to 102 seeds.

Random faults did not find a save that ignores its failed probe in 2,500 seeds, although that probe fails about once
in 40. One fault therefore rolls a disk back, and at
once saves the lost contents to new paths. With it, searches from seeds 1, 1,001 and 2,001 took 2, 129 and 74 seeds.

## The speculative link is removed

The link could dangle. Both hosts of unreferenced content are paused, a duplicate links beside its unanswered probe, its coordinator
is killed, and the two hosts are wiped. The path was never acknowledged, so no promise covers it, but it lists, answers HEAD with 200
and GET with 503, refuses a conditional create, and under an immutable prefix cannot be deleted. The save that was to restore the bytes
no longer exists. No rule for the coordinator can prevent that, because the coordinator is what fails.

A link now always follows its probe, which costs a small duplicate about half a millisecond. Replicas still replay the flag in logs
of format 2.
