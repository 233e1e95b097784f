# The CPU cost of a save

## Problem

[One log write](link-first.md) instead of two made one client a fifth faster, and left 512 clients where they were:
the 32-core VM was out of CPU. Two alternating runs, 16 KiB with 70% duplicates:

| Clients | ad0dd7d | Link-first alone |
|---|---|---|
| 1; p50 of a duplicate in ms | 6.3; 5.7 | 4.8; 5.1 |
| 64; saves/s | 5,048; 5,986 | 6,319; 7,041 |
| 512; saves/s | 14,015; 14,209 | 14,198; 15,255 |

The profile of all four nodes at 512 clients is flat. The parts overlap:

| Part | Share |
|---|---|
| Applying entries | 19% |
| Pebble point reads, two thirds of them while applying | 17% |
| The Go scheduler | 16% |
| System calls | 16% |
| Allocation | 9% |
| SHA-256 | 1% |

## Method

Timing the variants one after another failed: the host drifted by 70% within the run, more than any variant
differed. We then ran all eight at once, each cluster and its load generator pinned to 4 cores, and rotated the cores
in each round. They shared the disk and the host's noise. Commit f9cea1a has the switches, and 21f58ed removes them.

## Results

Each switch by itself; 256 clients, three rounds.

| Change | Saves/s | One client, p50 of a duplicate in ms | Kept |
|---|---|---|---|
| None | 3,529; 3,450; 3,209 | 2.4; 2.2; 2.4 | |
| A filter in memory instead of reading each command's result | 4,272; 3,687; 3,488 | 1.9; 2.3; 2.5 | yes |
| A cache of the index entries that commands wrote | 3,847; 3,832; 3,335 | 2.1; 2.3; 2.3 | yes |
| Outbox passes four times as often, with batches of 1,024 | 3,485; 3,886; 3,490 | 2.3; 2.4; 2.4 | yes |
| Followers apply 16 entries at a time | 4,151; 3,803; 3,959 | 2.1; 2.1; 2.6 | yes |
| A sender writes to an idle connection itself | 3,384; 3,793; 2,768 | 2.1; 2.3; 2.9 | no |
| The kernel's default timer slack | 3,637; 3,392; 3,361 | 2.2; 2.8; 2.6 | no: 5% less CPU, but no more saves |
| 8 MiB memtables | 3,211; 3,565; 3,812 | 2.4; 2.5; 2.5 | no: within the noise |

We expected the direct write to shorten each hop by a goroutine switch. It did not show.

## The tail of a new cluster

In about a third of the runs that began right after `cluster up`, one save took 500 to 600 ms. The balancer
changed a shard's members and handed its leadership over at once. Raft ignores a handover while a membership change
is committed but not applied, and the old leader refuses commands until its election timeout. The successor now
repeats the request after it has applied the change.

## Not tried

| Idea | What is known |
|---|---|
| One request for all of a coordinator's commands to a shard | Without that hop, a save took 15 to 33% less CPU ([endpoint-selection.md](endpoint-selection.md)). |
| Applying off the Raft goroutine | It moves the work and removes none, so it cannot show on a VM that is out of CPU. It may matter for one hot prefix on separate hosts. |
| A read in one round trip | The answers must carry crash vectors, or a twin could serve a stale read. |
| Splitting ahead of load | |
