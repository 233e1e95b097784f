# Eviction by size, and files that a build relies on

## Problem

Under a quota of 10 MiB, the eleventh save of 1 MiB got 507, and the cache stayed stale until its entries aged out. A build tool also relies
for hours on each blob that its cache has reported, and asks about twenty times for each upload. [The design](../docs/internals/eviction.md)
answers both. Only the chosen options were built. The figures of the others are counts from their designs, not measurements.

## Keeping a reported file

| Option | Result |
|---|---|
| A check is a read under `--since-read` | It holds only under such a rule, and ends when the rule changes. |
| No rule deletes within 3 hours of the last use | It changes every rule with a shorter age. |
| **A time in the link, which the shard checks when it deletes** | Chosen. It needs no knowledge of rules, and moves with the row. |

`BenchmarkKeepAll` in the same package as the eviction checked 102,000 kept paths a second, with one caller and 100,000 links. That is one run on a
busy machine. About three quarters of a leader's time for them is Pebble's point reads.

The stated time is an option of the rule, because no cache can shrink below what builds use within it.

## Finding the oldest files

The first guess was to add the oldest use to each block of the usage sums, as the rules with an age have the oldest write. That fails for
names that are hashes: a block of 256 such links has one of the oldest 1% with a probability of 92%, so each round reads nearly all.

| Option | Cost |
|---|---|
| A stored table by last use | Two more row changes for each save and recorded read, and a pass through the log over all links when a rule is set |
| An exact index in the leader's memory | About 140 bytes for each path, work in each command, and a full reading in each term |
| Sampling, as Redis does | No state, but it deletes files that are not the oldest, so neither a preview nor an invariant can be exact |
| Each shard keeps a share of the size | No calls, but a shard with only new files evicts them, while another keeps old ones |
| **A queue of the oldest eighth, which no command updates** | Chosen. It reads a range once for each eighth that leaves. |

`go test ./internal/background/eviction -run '^$' -bench Third -benchtime 1x` evicts 100,000 of 300,000 files with random names. One run, with three
nodes in one process on 3 cores of a busy machine and disks in memory, evicted exactly the oldest in 13.8 s. That includes the wait for the first
round. It read 15.3 links for each eviction, with the two checks of each. `TestWorkOfAnEvictionFollowsTheEvictedFiles` bounds the same count in a
steady state, and requires that a prefix within its size reads none.

### Kept files at the head

A query checked the first 4,096 files of a queue. If all were kept, it found nothing to evict, for up to 4 hours.

| Option | Cost |
|---|---|
| Check further files | Point reads of all kept files, twice in each round |
| Keep the key, size and time of each kept file | About 100 MB for a full shard, and their checks all the same, since builds keep reporting them |
| Leave only files that are kept for long out of the queue | In a steady state, over 4,096 of a million files expire within any useful period, and block it again. |
| **Only the bytes of kept files, and a new reading when those are stale** | Chosen. At most 4,000 links a second in sequence, and only while kept files are among the oldest of a prefix above its limit |

A stale group overstates the bytes before each later file, which spares files. Under a quota it can change the order, and never the total.
A second obstacle was the histogram: a point that joined kept files with a later one had the rank of the first, so no cutoff ever reached the later one. Such a point is now split.

## Comparing shards

One node that asks all shards does work that grows with the prefix, and all leaders asking each other square that. A tree of calls needs a
summary that merges. Histograms with fixed buckets of time cannot separate the files of one burst, so the points are ranks. Each loss of
precision moves bytes to an earlier rank, which can only spare files.

All files of a batch have the same millisecond. A cutoff in time would have evicted a whole `put -r` to free one byte, so the rank has a hash of the path.

## Wrong guesses

| Guess | Why it changed |
|---|---|
| Record a read at most once a minute | A small cache under load turns over in seconds, and would evict its busiest files. It is now once a second. |
| Evict later files in place of kept ones | While kept files fill the size, every other file would go at once. A kept file now only stays beyond the size. |
| The first replica of a share's first shard can relay it | The parts of a split list the same node first, which then made half of all calls among 7 nodes and 64 shards. The replica is now random. |
| A simulated client with steady requests finds wrong evictions | Each use between a delete and its discovery can excuse the delete. Two mutations survived 60 seeds. The client now lists between short bursts, and prefers the files that are about to go. |
