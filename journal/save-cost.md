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

## Second round: the structure

Commit 192d140 has these variants behind switches; f4e43bf and a472cfd remove them. Three alternating rounds on a
32-core VM. Its host was busy in the first, most of all during the first row.

| Change | 512 clients, saves/s | CPU per save in ms | `cron` p99 in ms |
|---|---|---|---|
| None | 14,654; 21,323; 23,428 | 1.13; 0.95; 0.92 | 329; 466; 423 |
| Beyond 4 requests in flight, a coordinator merges its calls to a shard | 18,601; 21,866; 21,825 | 0.99; 0.93; 0.90 | 370; 451; 547 |
| The same, with lookups too | 18,634; 20,942; 21,022 | 0.97; 0.94; 0.94 | 566; 435; 383 |
| Applied rows sorted before the memtable, and overwritten ones dropped | 20,010; 21,670; 22,279 | 0.98; 0.97; 0.93 | 617; 512; 449 |
| The namespace leader applies on a second goroutine | 20,599; 21,894; 20,468 | 1.01; 0.99; 1.05 | 470; 530; 486 |
| The paths of `cron` split into four shards beforehand; the first two columns are a control | 19,858; 21,222; 19,643 | 1.01; 0.98; 1.05 | 523; 467; 499 |
| The kernel's default timer slack | 20,471; 21,026; 22,167 | 0.97; 0.99; 0.94 | 500; 427; 486 |

None differs from the first row by more than the control does. We had expected 15 to 33% from merged calls, since
[calling the leader](endpoint-selection.md) saved that much. But the transport already writes many calls at once, and
the rest of a call is 2% of the profile. Probes were already merged for each peer. Seals were left alone, as their
cost is their bytes.

The same held on an 8-core VM, where the CPU is certainly the limit:

| Change | 512 clients, saves/s | `mixed --rate 400 --size 512KiB`, p99 in ms | `cron` of 4,000 saves, p99 in ms |
|---|---|---|---|
| None | 10,449; 10,103; 9,715 | 155; 179; 199 | 369; 376; 436 |
| Merged calls and lookups | 10,165; 9,320; 9,718 | 177; 191; 205 | 365; 293; 451 |
| Sorted rows | 10,359; 8,939; 8,981 | | |
| Direct I/O for segment batches from 128 KiB | 9,901; 9,534; 9,451 | 213; 246; 198 | 379; 331; 399 |

Two more changes were never committed. Transparent huge pages gave 19,816 and 18,926 saves/s against 21,789 and 22,207.
Growing the stacks of the goroutines that probe, seal and commit in one step gave 395; 372; 382; 394 ms for the small
`cron`, against 368; 368; 370; 399.

### What a save costs

`perf`, with the kernel, of four nodes under 512 clients on the 32-core VM. The parts do not overlap.

| Part | Share |
|---|---|
| The Go scheduler; over a third of it programs timers and wakes other virtual CPUs | 16% |
| Applying entries: about 30 memtable insertions for each save, and its point reads | 15% |
| Peer connections: TLS, system calls and loopback TCP | 12% |
| HTTP, JSON, authentication and admission | 11% |
| Pebble's flushes, compactions and write-ahead log, and the Raft log | 10% |
| The coordinator's steps | 7% |
| Segment writes, of which two thirds allocate page cache | 7% |
| Serving and sending probes | 5% |
| Receiving and hashing the body | 3% |
| Everything else | 14% |

The same code needs 0.62 to 0.67 ms on 8 cores, where the scheduler takes 6% and fewer threads sleep.
