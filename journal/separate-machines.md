# Separate machines in three zones

## Questions

One VM cannot answer these, because its nodes share their cores and one disk, and its network has no delay.

1. How much do encoding and repair delay small saves when each host has its own cores and disk, and what do the saves wait for?
2. With three zones 2 ms apart and limited disks, what are the p99 and the longest wait of small saves and reads while a
   host is destroyed and rebuilt? How do ad0dd7d and distributed MinIO compare?

Erasure coding and five voters need eight hosts, so the smallest cluster with equal zones has nine, and one client.

## Answers

[Pacing](background-pacing.md) answers the first question, and [the manual](goals-scale.md#three-zones)
has the comparison. These are all runs of the last builds, with the p99 of new saves and of duplicates in ms.

| Build | Before | Encoding | Rebuild | Its duration, s | Longest request from the failure on |
|---|---|---|---|---|---|
| 37f8f09 | 43, 28 | 82, 42 | 50, 34 | 15 | 287 |
| 1e8b8df | 39, 25 | 51, 38 | 38, 26 | 25 | 187 |
| 1e8b8df | 35, 24 | 42, 31 | 34, 26 | 35 | 198 |
| 1e8b8df | 35, 24 | 44, 28 | 94, 42 | 9 | 162 |
| c28ccea, with faster small repairs | 34, 22 | 37, 26 | 56, 46 | 13 | 238 |
| e8d4cd1, on other VMs | 50, 32 | 33, 30 | 72, 47 | 14 | 161 |
| e8d4cd1 | 33, 28 | 43, 33 | 64, 49 | 14 | 293 |
| e8d4cd1 | 31, 24 | 33, 24 | 90, 40 | 13 | 178 |

A phase has only 130 to 620 new saves, so its p99 rests on a few requests. The first seconds of a rebuild are its slowest: voters are
replaced, a node joins and the small blobs are copied. They decide the p99 of a short rebuild.

## What one VM had not shown

- Before [failure detection](../docs/internals/failure-detection.md) was changed, the longest wait was 0.8 to 1.1 s, and 2 s after a split vote.
- Nearly all rebuilds of a host go to one target, the next node of its zone on the one ring of `rs(4,2)`.
- That ring also gave the hosts of one run 13 to 35 fragments each. Only the limit on utilization evens that out.
- Large uploads of clients are not paced. While all hosts took them in for 3 to 9 s, small requests waited up to 1.1 s.

## Limits of the method

- MinIO had a median of 130 ms at our first load of 100 saves a second, with its cores saturated. The comparison therefore uses 46.
- The destroyed host is emulated by blackhole routes, `SIGKILL` and the removal of its directory.
- Large files are read back after their upload. After the rebuild, only their blobs are counted.
- Drains and rebalancing use the pacers of repair, and were not measured.
