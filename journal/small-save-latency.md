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

## Third round: a trace of all four nodes

One Raft round of one client's save, from the coordinator's call to its answer, took 1.26 ms under the tracer:

| Part | ms |
|---|---|
| Four hops, from the start of `write` until the peer's goroutine runs | 0.42 |
| The follower's log write and fsync | 0.35 |
| Reads, decoding, Raft and about ten goroutine hand-offs | 0.39 |
| Applying the entry | 0.10 |

No step dominates. `perf bench sched pipe` takes 76 µs for a round trip between two cores of this VM, and
7 µs on one core. With 64 clients, a node's log is in an fsync 81 to 87% of the time, at 0.6 to 0.8 ms each, because
eight files on one virtual disk are flushed about 7,000 times a second. The busiest Raft goroutine is 45% busy.

Our earlier reading, that halted virtual CPUs are the cost, was not confirmed: idle-priority spinners on all
cores made one client slower (8.5 against 4.9 ms).

Alternating rounds; each block has its own VM.

| Change | Duplicate saves/s | Reads/s | Kept |
|---|---|---|---|
| None | 7,195; 8,299; 9,090 | 28,943; 28,511; 31,633 | |
| `TCP_CORK`, so that a response is one segment | 6,754; 8,657; 9,192 | 29,037; 30,058; 30,542 | no |
| GOGC=400 | 6,262; 8,459; 8,922 | 27,596; 29,192; 32,013 | no |
| 4 MiB memtables | 7,220; 8,714; 9,275 | 30,041; 30,694; 32,198 | no |
| None | 8,772; 8,670; 8,544 | 30,474; 30,242; 24,408 | |
| Profile-guided optimization | 7,947; 8,858; 8,770 | 30,378; 30,474; 31,259 | no |
| GOMAXPROCS=6 in the nodes | 9,396; 8,638; 9,468 | 34,094; 33,142; 35,402 | no: it would cap a node that has a host to itself |
| None | 6,692; 8,201; 9,052; 8,812 | | |
| Zeros ahead of recycled logs too | 6,969; 8,801; 9,285; 9,048 | | yes |
| That, without zeros ahead of segments | 6,990; 8,009; 8,497; 8,802 | | no |
| That, with zeros after batches of up to 256 KiB | 7,270; 8,728; 9,317; 8,942 | | no |

A trial of transparent huge pages was lost in the host's noise.

## What fewer rounds could gain

Before changing the protocol, we measured its bounds with deliberately unsafe builds, which do the
same work but do not wait for it, or skip it. They were never committed.

| Unsafe build | Workload | Before | After | Gain |
|---|---|---|---|---|
| `Commit` does not wait for the seal | `small-new` | 5,903; 6,216; 5,896 | 6,784; 7,175; 6,821 | 15% |
| `Link` does not wait for `AddRef` | `small-duplicate` | 7,195; 8,299; 9,090 | 8,524; 10,981; 10,661 | 17–32% |
| No ReadIndex round | `read` | 28,943; 28,511; 31,633 | 35,128; 38,823; 40,149 | 21–36% |
| Links cached on every node, so no peer traffic | `read` | 24,281; 21,627; 23,550 | 37,663; 37,910; 33,778 | 43–75% |

The save goals need 85% and 130% more. A safe form of the first would allow an entry without bytes,
and of the second a link without a ref that readers must resolve. Those are the two invariants that
the simulation and `fsck` check, so the order stays. A safe form of the third is a follower that vouches for
its own term, which helps only where the coordinator is one of three voters, and so not in a large cluster.
The fourth shows that twice MinIO's read rate is about what HTTP alone allows with this client.

Sharing one flush between the Raft log and small blobs was not built. It can gain only a part of what tmpfs gained.
