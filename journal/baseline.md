# Baseline

Commit ec26d1a, tagged `baseline`, is the first on which the main job and `dedupvol bench` ran from
start to finish. Four nodes and the client shared a 32-core AMD EPYC VM with one disk. Native API,
default settings, no failed request. Each cell lists three runs; during the first, the VM waited 21 s
of CPU time for its host.

| Workload | Rate | p50, ms | p99, ms |
|---|---|---|---|
| `small-new`, saves/s | 3,558; 5,629; 5,975 | 13.3; 10.6; 9.9 | 97.0; 26.0; 27.5 |
| `small-duplicate`, saves/s | 6,344; 8,193; 8,470 | 9.3; 7.2; 7.1 | 20.3; 13.8; 13.9 |
| `serial`, new | | 4.5; 3.9; 3.7 | 6.9; 5.2; 5.0 |
| `serial`, duplicate | | 3.4; 2.9; 2.7 | 4.5; 4.1; 3.7 |
| `read`, reads/s | 25,099; 30,336; 30,761 | 2.2; 1.8; 1.8 | 7.1; 5.7; 5.7 |
| `large-new`, MB/s | 729; 1,174; 1,180 | | |
| `large-duplicate`, MB/s | 2,402; 4,253; 4,392 | | |

On that disk, `dd` wrote 1.9 GB/s with O_DIRECT, and made 4 KiB durable in 0.16 ms by overwriting and
0.27 ms by appending.

The baseline already has group commit, batched proposals and reads, the
[lean transport](peer-transport.md), [segments](small-blobs.md) and the content cache. Of those, only
the transport and the segments were measured against an alternative.

## After the first round of changes

Three alternating runs of each on another VM of that kind, whose host was busy during the baseline's first.

| Workload | Baseline | Commit 41015ba |
|---|---|---|
| `small-new`, saves/s | 4,604; 4,843; 5,641 | 6,543; 5,181; 6,351 |
| its p99, ms | 38; 30; 27 | 17; 20; 18 |
| `small-duplicate`, saves/s | 4,262; 6,053; 7,918 | 8,465; 7,010; 7,471 |
| `serial`, saves/s | 242; 321; 284 | 286; 237; 274 |
| `read`, reads/s | 21,875; 20,815; 28,373 | 30,530; 26,815; 30,775 |

Only the p99 of new saves improved beyond the noise. Hashing in the background in the client was not
timed by itself: single 4 GiB reads on different VMs gave 460 MB/s before it and 901 MB/s after.
