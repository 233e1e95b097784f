# Width against space on hard disks

## Problem

A read seeks once for each data fragment. On 24 hosts every file of 1 MiB or more had `rs(16,4)`, so a cold read of 5 MB took
16 seeks of 8 ms for 25 ms of transfer. The goal is 5 seeks, without exceeding the [space goals](goals-dense-hosts.md#disk-space).

## The model

`go test ./internal/core/redundancy -run '^$' -bench FragmentWidth -benchtime 1x` applies the planner to the sizes of the
`artifacts` workload. Content of up to 1 MiB stays on the SSDs. A disk takes 8 ms for a seek and moves 200 MB/s, so the mean
read has 49 ms of transfer. A save comes with three cold reads and 19 ms of writes.

The corpus column applies the same rules to the size of each file after `zstd -1`. Without a rule it gives 0.623, where
0.625 was measured. All figures of the next two tables are **modeled**.

## Narrow codes for short content

| A code wider than `rs(4,2)` needs | Seeks for 5 MB | Mean seeks of a read | Disk ms for a save | Bytes per byte | Corpus; the goal is 0.67 |
|---|---|---|---|---|---|
| Nothing, as in 704c5f7 | 16 | 5.44 | 297 | 1.256 | 0.623 |
| Fragments of 512 KiB | 8 | 3.34 | 246 | 1.268 | 0.651 |
| Fragments of 768 KiB | 4 | 2.88 | 236 | 1.274 | 0.669, and 0.002 for metadata |
| Fragments of 1 MiB (8b50174) | 4 | 2.79 | 233 | 1.278 | 0.679 |
| Fragments of 2 MiB | 4 | 2.40 | 224 | 1.291 | 0.705 |
| Content of 4 MiB | 16 | 3.62 | 253 | 1.265 | 0.638 |
| **Content of 6 MiB** (kept) | 4 | 3.23 | 244 | 1.269 | 0.652 |
| Content of 8 MiB | 4 | 2.99 | 238 | 1.273 | 0.671 |

**A wrong first choice.** Fragments of 1 MiB looked cheap, because mid-sized files hold few of the workload's bytes. They hold
many more of the corpus's. The measurement of space uses no `--disk`, so it would not have shown the miss. The commit "Narrow the
codes on hard disks only below 6 MiB" replaces that rule with the only one of the table that meets both goals.

Content with two parity fragments grows from 0.5% to 6.5% of the bytes. It tolerates as many failures as the three replicas of
small files do, and a repair takes it before the wide codes.

## The other options

| Option | Mean seeks of a read | Disk ms for a save | Verdict |
|---|---|---|---|
| Fragments stay on the SSD for an hour | 2.46 | 190 | Not built |
| Stripes across the whole files of 1 to 16 MiB | 1.83 | 210, and 20 for deletes | Not built |

Four fifths of the reads follow their save within an hour, but 70% of the saves are duplicates of older content. An hour on the
SSD therefore serves 24% of the reads. It adds no wear, because [extents](extents.md) already send each fragment through the SSD.
At the user's mean, that hour is 27 GB on each host, and a move leaves those bytes in the page cache. Memory thus gives the same
gain with no policy. Moving popular fragments back would add wear, and the caches hold those too.

With stripes across files, a delete that erases its bytes must read them, and read and write four parity ranges of the same
length: nine transfers for each of 0.3 contents per save. That leaves a gain of 6%, for a second kind of index entry, repair and
reclamation.

## Measured

`dense -duration 10s -rates 14,4 cost` on three 8-core VMs, one run of each build on each. The new build had the rule of 1 MiB,
which gives both sizes the same code as the kept one.

| Seeks of a cold read | 704c5f7 | With narrow codes and extents | Goal |
|---|---|---|---|
| 5 MB | 16.2; 16.0; 16.0 | 4.3; 4.3; 4.3 | 5 |
| 40 MB | 34.6; 33.4; 34.6 | 16.6; 17.0; 18.4 | 17 |

Narrow codes alone gave 8.9 and 33.3 on a 32-core VM: a fragment's first block and its tables took a seek each.

## The cliff at 6 MiB

The rule of 6 MiB gave a cold read of 5 MB four seeks, and one of 6.3 MB sixteen. The goal became seven seeks at that size, so the rule of
1 MiB is back: the data fragments rise from 4 to 6, 8, 12 and 16 at as many MiB.

| Rule | Data fragments at 6.3 MB | Mean seeks of a read | Bytes per byte | Corpus on hard disks |
|---|---|---|---|---|
| Content of 6 MiB | 16 | 3.23 | 1.269 | 0.652 |
| Fragments of 768 KiB | 8 | 2.88 | 1.274 | 0.669 |
| **Fragments of 1 MiB** (kept) | 6 | 2.79 | 1.278 | 0.679 |

These are the modeled figures from above. The price is 0.7% more space for the workload, and 4% for the corpus, which then misses its goal of
0.67 on hard disks. Clusters without them are unaffected, and so are the measured sizes of 5 and 40 MB.

`rs(6,2)` would give six seeks and about 0.667. It was not built, because it takes two parity fragments from content that had four.
