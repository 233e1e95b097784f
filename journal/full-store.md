# Saves on a full store

## Problem

With 10.9 million paths, four nodes saved at 0.76 of the rate of an empty store, although [point reads](write-back-table.md) already used
the Bloom filters. The garbage collector's marking had grown from 11 to 106 µs for a save.

## What is on the heap

We had guessed Pebble's block cache, which lives on the Go heap without cgo. It has most of the bytes, but few objects. This heap
profile is the sum of four nodes with 1.9 million paths:

| Owner | MB | Share of the objects |
|---|---|---|
| Pebble's blocks, memtables and cache entries | 550 | 10% |
| The coordinator's cache of 131,072 index entries, with their lists of replicas | 180 | 63% |
| The filters of command results, which have no pointers | 107 | under 1% |

The cache of entries is one linked list, so a collection follows it pointer by pointer. A save can use an entry only while its epoch
is recent, so most of those entries served only reads, for which a miss costs one lookup.

## Options

One run each on an 8-core VM, with 2 to 3 million paths, `--metadata-cache 192MiB` and `--content-cache 16MiB`. Each run restarted
the nodes, filled them further for up to 45 s, and then saved for 10 s. The profiles cover the 10 s after the fill.

| Cached entries; heap target | Marking, share of CPU | Collections on two nodes | Peak RSS in MiB |
|---|---|---|---|
| 131,072; 7/8 of the caches | 5.8% | 84; 109 | 428–470 |
| 16,384; 7/8 of the caches | 3.0% | 88; 96 | 398–478 |
| 16,384; 384 MiB more | 1.4% | 31; 24 | 522–646 |

e3b8072 keeps the smaller cache, and a target of the caches plus 256 MiB. That is 320 MiB more by default, and within the
documented memory of the caches plus 1 GiB. The save rates of these runs varied by more than the changes can explain. What the smaller
cache costs reads of more than 16,384 popular files was not measured.

## Result

`scripts/full-store.sh` ran fe70f05 on a 32-core VM, with 6 cores for the load generator. Its host was overloaded: the VM waited 3,306 s of
CPU time in 878 s. The fill therefore reached only 8.5 million paths in its 500 s, and the p99s are mostly noise. Each column pairs
consecutive runs.

| Cluster | Saves/s | p99 of new saves in ms | Of duplicates | Of reads |
|---|---|---|---|---|
| Empty | 13,293; 20,572; 19,886 | 93; 69; 192 | 71; 55; 164 | 54; 30; 163 |
| Full | 13,339; 19,214; 17,338 | 209; 65; 238 | 192; 60; 208 | 181; 48; 208 |
| Empty | 19,279; 18,349 | 142; 71 | 122; 59 | 119; 53 |
| Full, with little memory | 10,866; 9,851 | 214; 388 | 184; 375 | 179; 356 |

- The rate is 1.00, 0.93 and 0.87 of the empty store's, against a goal of 0.95. The p99 of duplicates is 2.7, 1.1 and 1.3 times as high,
  against 1.2. The empty store was slower than in the run that gave 0.76, so the two ratios compare only roughly.
- Marking takes 2.5% of the full store's CPU and 1.0% of the empty one's. Point reads of shards take 8.5% and 6.6%.
- Each node had 1,740 to 1,820 MiB of tables, and a peak RSS of 1,025 to 1,048 MiB.
- *Little memory* is `GOMEMLIMIT=340MiB`, a metadata cache of 160 MiB, and tables that a loop drops from the page cache. The tables were
  thus 5 times a node's memory and 11 times its cache. The goal of ten times the memory needs about 17 million paths. The third run,
  and the RSS of these runs, were lost to a time limit.

What remains is compaction. Half a minute after a fill of 1.9 million paths, it took 9.6% of the CPU, against 0.8% on the empty store, whose
rows have mostly not left level 0 yet. Refs and entries have random keys, so each level rewrites them. We did not tune that again.
