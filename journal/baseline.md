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
