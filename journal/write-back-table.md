# Fewer rows for each save

## Problem

A save at 70% duplicates made 31 writes to Pebble on three voters. Timings vary by 20% between runs, so no single
change showed. We counted work instead, and pinned the counts in `TestWorkOfSingleRequests` and `TestWorkOfBatches`.

## Options

State writes over all nodes, for one client at 200 requests a second. Each row includes those above it.

| Change | New | Duplicate | Duplicate of a popular file | Delete |
|---|---|---|---|---|
| None | 48.3 | 24.4 | 24.3 | 21.5 |
| The write-back table | 27.1 | 15.1 | 12.3 | 12.2 |
| The ref implies the results of `Acquire` and `Commit` | 21.0 | 12.2 | not measured | 15.1 |

The table removed outbox rows, applied states and rewrites of one entry, and replaced the cache of index entries.
Implied results move one row from each save to the deletes that follow within about two minutes, as these do.

`BenchmarkApply` of the index, with 300,000 files on an 8-core VM, in µs of CPU for a file on one replica. Two runs each:

| Results | New | Duplicate | Delete |
|---|---|---|---|
| Recorded | 57; 62 | 49; 52 | 65; 65 |
| Implied | 35; 47 | 23; 27 | 69; 76 |

We considered these, and built none:

| Option | Why not |
|---|---|
| The link implies the result of `Link` | The Go client gives every write an idempotency key. The link would have to keep its ID and expiry permanently. |
| One row of results for a log entry or a checkpoint | Results must follow their keys in a split, which would have to rewrite two minutes of them. |
| A hash map for the table, sorted at the checkpoint | A leader scans its outbox four times a second, so it would need the tree too. The tree is 10% of the profile. |

## Point reads

Pebble's `Get` never uses the Bloom filters of the last level (`newPointIter` in its `file_cache.go`). An iterator with
`UseL6Filters` does. With 3 million random keys in 293 MiB of tables and a cache of 32 MiB, one run each:

| Read | Absent keys: µs of CPU; reads of a file | Stored keys |
|---|---|---|
| `Get` | 20.4; 0.89 | 21.3; 0.95 |
| An iterator for each key | 7.6; 0.03 | 22.0; 0.96 |
| One iterator for 256 keys | 7.4; 0.03 | 21.4; 0.95 |
| The same, with sorted keys | 5.3; 0.03 | 17.9; 0.99 |

`BenchmarkApply` with 300,000 files, in µs, one run each. Runs vary by 30%.

| Read | Index: new | Duplicate | Delete | Namespace: save | Delete |
|---|---|---|---|---|---|
| `Get` | 54 | 31 | 68 | 24 | 24 |
| `Get`, sorted batches | 36 | 27 | 57 | 14 | 17 |
| An iterator for each key | 51 | 32 | 74 | 23 | 23 |
| One iterator for a log entry | 38 | 25 | 56 | 18 | 17 |
| The same, sorted batches (kept) | 36 | 19 | 52 | 16 | 16 |

With 20,000 files, an iterator for each key doubled the cost of a delete in the index, since it seeks in every level
even when the memtable has the row. A single request pays that price for the filters.

## A full store is still slower

We expected the filters to close most of the gap to an empty store. They [did not](goals-scale.md#a-full-store):
the rate is 0.76 of that of an empty store, where 704c5f7 had 0.77. Evicting the page cache changes it little, so reads
from disk are not the cause. A smaller run gave two leads:

- The runs begin 30 s after the fill, whose recorded results are pruned minutes later.
- In one 30 s profile that included a run, scans by the leaders' tasks took 13% of a node's CPU, nearly all in the
  seek to their first row. That suggests the tombstones of earlier outbox rows.

Later profiles of `sustained --size 1KiB --clients 512` on an 8-core VM support neither. With 5 million paths, the rate was 6,393 saves/s
30 s after the fill, and 5,805 and 6,293 four minutes later, against 9,719 and 9,782 on the empty store. The leaders' tasks took 2%.

| CPU per save in µs | Empty | Full |
|---|---|---|
| All | 569 | 958 |
| The collector's background marking | 11 | 106 |
| Point reads of shards | 43 | 84 |
| Compactions | 42 | 71 |
| HTTP and hashing, whose work is the same | 107 | 159 |

The largest new item is the collector. Once the caches are full, the heap's headroom falls to 64 MiB plus the scanned bytes, so it runs far
more often. Its assists and write barriers may be what slows the unchanged parts. [Saves on a full store](full-store.md) continues from here.

On two 8-core VMs, `fill` stored 4.3 million paths in 420 s, and 1.8 million in 900 s with 704c5f7. `mixed --rate 500`
overloads such a VM, so those runs gave no usable latencies.
