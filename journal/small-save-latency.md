# Where a small save spends its time

## Problem

At the [baseline](baseline.md), one client's duplicate save took 2.8 ms, although its two serial
fsyncs cost 0.3 to 0.5 ms. With 64 clients, each node used about 3 of 32 cores, so throughput was
limited by latency and not by CPU.

## First round: five guesses

Each change was switched on alone, in three alternating rounds on a 32-core VM. `small-duplicate`,
12,000 saves:

| Change | Saves/s | p99, ms | Kept |
|---|---|---|---|
| None | 7,340; 7,309; 7,840 | 24; 23; 27 | |
| A 256 MiB heap ballast, for fewer collections | 7,517; 7,656; 8,020 | 20; 22; 15 | yes, at 64 MiB |
| Timer slack of 1 µs instead of 50, in server and client | 7,720; 7,961; 8,358 | 24; 21; 20 | yes, in the server |
| No append that only announces a commit index | 7,517; 7,503; 7,673 | 22; 24; 22 | no |
| No yield before the transport writes | 7,753; 7,403; 7,858 | 17; 18; 23 | no |
| At most two entries in flight for each shard | 6,718; 5,707; 6,939 | 20; 29; 21 | no |
| At most one entry and one read round in flight | 6,378; 6,093; 6,070 | 23; 22; 22 | no |

We expected larger batches to win. They lost 8 to 23%, because they add a wait to a system that has
CPU to spare. Dropping commit announcements changed nothing, for the same reason. The yield stays
because it triples the transport's efficiency on 2 cores. The ballast was cut to 64 MiB to keep a large
upload within 256 MiB of extra memory; that size was not measured by itself.

An earlier attempt to vary GOGC and GOMAXPROCS was useless: the VM waited for its host about as long as it
ran, and every variant was four times slower.

## Second round: timers in the code

Mean times in ms, from one instrumented run with a padded log. The VM was about a quarter slower than
in the other runs.

| Step | 1 client, disk | 1 client, tmpfs | 64 clients, disk | 64 clients, tmpfs |
|---|---|---|---|---|
| Log write with fsync | 0.49 | 0.05 | 1.08 | 0.09 |
| Propose to applied, on the leader | 1.32 | 0.73 | 3.10 | 2.02 |
| ReadIndex round, no disk | 0.81 | 0.73 | 0.66 | 0.63 |
| `Link`, from the coordinator | 1.51 | 0.93 | 3.85 | 2.83 |
| Seal on two hosts | 1.23 | 0.59 | 2.95 | 1.53 |

We had assumed that fsyncs dominate. They do not: with no disk at all, the rate rose only from 8,672 to
10,605 saves/s in the quietest round. A round trip between two mostly idle processes takes 0.7 ms,
against 0.05 ms in the transport's benchmark, whose threads never sleep. A third of the CPU profile is
system calls and futexes. Our reading is that waking a halted virtual CPU is the main cost, several
times for each hop. We have not confirmed that on bare metal.

| Change, three alternating rounds | Saves/s | One client, p50 in ms | Kept |
|---|---|---|---|
| None | 5,536; 7,011; 8,591 | 4.6; 4.0; 3.3 | |
| Zeros ahead of the write-ahead log | 6,556; 7,856; 8,672 | 4.1; 3.7; 3.0 | yes |
| That, and GOMAXPROCS=4 | 7,010; 7,728; 8,598 | 3.3; 3.5; 3.4 | no |
| That, and 8 MiB memtables | 6,814; 8,158; 8,670 | 3.5; 3.5; 3.1 | no |

The host grew quieter from round to round, so only the differences within a round count.

## Not tried

- Running `Commit` during the seal would save one of a new file's three rounds. It needs the blob
  locations before the hedged writes have chosen them, and an extension of the model.
- Writing to the socket and stepping Raft on the calling goroutine would remove several hand-offs
  from each hop, but not the wake-up of the receiving process.
- Sharing one flush between the Raft log and small blobs can gain at most what tmpfs gained.
