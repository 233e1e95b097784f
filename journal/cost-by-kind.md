# Removing cost by kind

## Problem

After [two rounds of redesigns](save-cost.md), a save still took 0.90 ms of CPU on a 32-core VM, and no function had more
than a tenth of the profile. We grouped a `perf` profile of four nodes by kind of cost instead. It is from an 8-core VM with 512 clients
and 70% duplicates, where a save takes 0.65 to 0.8 ms. Allocation overlaps the other rows.

| Kind | Share |
|---|---|
| Pebble's flushes and compactions | 11% |
| Segment writes, of which half allocate page cache | 10% |
| Pebble point reads: links, index entries and the blob catalog | 8% |
| Memtable insertions, which mostly wait for cache misses | 7% |
| Allocation | 7% |
| The Go scheduler | 6% |
| The runtime's monitor thread | 4% |
| SHA-256, once; zstd on incompressible bytes | 2%; 1% |
| Stack growth | 1.5% |
| Garbage collection | 1% |

We had expected more from the collector's pacing, from timers and from repeated hashing. None of them is worth a change.

## Method

One build varied from 0.65 to 0.82 ms between consecutive runs. Unless stated, two builds therefore ran at once, each with its
load generator on four cores, and changed cores after each of four rounds.

## Kept

| Change | CPU per save in µs, before | After | Per read, before | After |
|---|---|---|---|---|
| The first group below | 890; 781; 764; 761 | 895; 717; 733; 703 | 286; 279; 281; 281 | 266; 272; 279; 242 |
| The second group | 725; 756; 694; 658 | 726; 649; 698; 635 | 245; 256; 263; 249 | 229; 236; 233; 244 |

Each change of the first group is below the noise, so the figure beside it is its share of the profile:

- The blob store caches the catalog records that probes read (2.2% of a save).
- A claim reads its entry once instead of twice (0.6%).
- Blob bytes and command payloads alias their frame, and the log's padding is shared (15% of the allocated bytes).
- A small response is one system call instead of two (5% of a read). `TCP_CORK` had [gained nothing](small-save-latency.md), but it adds two calls.
- A read looks up its locations without witnesses.

The two changes of the second group also ran by themselves, one after another on all eight cores:

| Change | CPU per save in ms | Saves/s | Kept |
|---|---|---|---|
| None | 0.74; 0.79; 0.72 | 8,047; 7,673; 8,303 | |
| The kernel's default timer slack | 0.72; 0.70; 0.71 | 8,193; 8,615; 8,612 | yes |
| Level 0 compacted half as often | 0.71; 0.72; 0.66 | 8,508; 8,473; 9,148 | yes |
| 8 MiB memtables | 0.77; 0.81; 0.75 | 7,889; 7,724; 8,241 | no |
| 64 MiB memtables | 0.69; 0.80; 0.69 | 8,768; 7,601; 8,775 | no |

A timer slack of 1 µs had been kept three times. Under one client, it let the monitor thread take 27% of the nodes' CPU.

An idle shard frees its filter of command results, and a burst within the same ten seconds then read every result (2.6% of
`cron`). The filter now reloads up to 4,096 results. In 20 pairs of bursts, the mean p99 fell from 266 to 246 ms.

## Not kept

**Direct I/O for all segment writes.** A prototype, never committed, in three alternating rounds:

| Variant | 64 clients, new saves/s | One client, new, p50 in ms | `mixed --rate 250 --size 512KiB`, p99 of new saves |
|---|---|---|---|
| Page cache | 3,398; 4,034; 4,063 | 2.71; 3.23; 2.98 | 52; 27; 36 |
| Direct | 4,458; 4,644; 4,572 | 3.04; 2.76; 2.90 | 98; 26; 45 |
| Direct, without zeros ahead | 4,413; 4,458; 3,809 | 3.62; 2.61; 3.48 | 42; 29; 104 |

It gains 13% where nothing is read, and nothing on the mixed load, whose first read of a file then goes to the disk. Reads and
erasures would also use the page cache of a file whose last block is rewritten directly, which Linux does not promise to keep coherent.

**Delaying the outbox during a burst.** Added in 210fe9e, removed in 5dbefcc. In 20 pairs of bursts, the mean p99 was 213 ms
with it and 218 ms without.

**Transparent huge pages** are a setting of the host. With `always`, a read took 228; 259; 259; 213 µs against 291; 278; 277; 248, and
a save 647; 668; 687; 642 against 663; 723; 664; 650.

**A cheaper TLS handshake.** With two saves for each connection, handshakes are 25% of the nodes' CPU, and the post-quantum half of the
key exchange is 6%. Dropping it would not bring `cron` near its goal, so it stays.

**A window of concurrent saves.** The p99 of `cron` is about twice the time that its backlog takes. We guessed that each of a new file's
three round trips queues behind that backlog, and let each node start its saves in order, a limited number at a time. Added in
9f02e28, removed in 96fca60. Twelve bursts of 3,500 saves each, alternately on all eight cores:

| Saves at a time | Unlimited | 128 | 64 | 32 |
|---|---|---|---|---|
| p99 in ms | 292 (224–516) | 263 (208–379) | 300 (179–364) | 382 (290–448) |

Small windows shrink the batches, and so cost CPU. The gain at 128 is within the noise, and a fixed size would limit a larger host.

## The single write of a small response, by itself

`server/batching.go` had been timed only within a group, and was a candidate for removal. `BenchmarkSmallResponse` counts the CPU time
of both ends for 16 KiB over loopback. Five pairs on a busy 2-core VM, in µs: 71, 141, 70, 66 and 70 without it; 68, 87, 55, 61 and 60
with it. It won every pair, by a median of 10 µs, and stays.
