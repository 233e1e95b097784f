# One fragment for a duplicate while a zone is down

## Problem

A link needs k+1 fragments, and the loss of one of three zones leaves exactly k. The repair that the save waited for knew only replicas, and made two.

## Design

That repair now rebuilds one fragment, without pacing and with memory of its own, so that it waits for no background job. It exchanges the fragment for one that is missing or silent, which safety rule 9 allows.
The background repair does the same, paced, when too few hosts are alive for the whole code. Without a free host, and before version 5, both still make replicas.

The first seconds after a zone fails matter: its other hosts still count as alive, and the limit of each zone makes them the preferred targets. The plan therefore excludes a zone in which several hosts are silent and none has answered.

Codes that keep k+1 fragments after the loss of a zone would cost space all the time, and were not tried.

## Result

12 nodes in three zones on 2 cores of a busy machine, `rs(6,3)`, one run each. One zone was killed, and ten files of 40 MB and one of 256 MiB were saved again by hash.

| | e0dbde8 | Now |
|---|---|---|
| Stored bytes, from 1,002 MB | 2,536 MB | 1,114 MB |
| 40 MB, p50 | 1,366 ms | 531 ms |
| 256 MiB | 3,449 ms | 924 ms |
| CPU of the nodes | 12.0 s | 4.0 s |

The k+1 fragments have no margin, so each duplicate still has them hashed. The queued repair of the other fragments keeps failing until enough hosts are alive, and `status` says so.
