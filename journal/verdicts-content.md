# Suspicions about content

Each came from reading the code or from one unexplained run. Runs are on real processes, on one VM.

| Suspicion | Verdict | Evidence |
|---|---|---|
| A late `Commit` after a restore leaves one copy. | [Fixed](bugs/late-commit-left-one-copy.md) | Reproduced in a test. |
| Two containers count as two hosts after a reboot. | [Fixed](bugs/rebooted-containers-counted-twice.md) for blobs | Reproduced in a test. |
| A duplicate counts the copy of a lost node. | [Fixed earlier](node-removal.md#a-duplicate-that-counts-on-a-lost-node) | `TestStaleCoordinatorDoesNotCountOnALostNode`. By the code, a leader that has not yet learned of the loss can still acknowledge. That equals a save just before the declaration: the other copy is confirmed, and repair replaces the lost one. |
| An old disk under a running node leaves `status` healthy. | [Fixed](bugs/swapped-disk-stayed-online.md) | After a bind mount of an old copy, e20d869 had repaired nothing in 90 s. The repair now took 3 s. |
| More than eight full SSDs refuse small saves. A rebuild never narrows its code. | [Fixed earlier](bugs/repair-retried-a-full-ssd.md) | Each has a test. |
| Overlapping reads keep a moved blob's old position. | [Fixed earlier](bugs/overlapping-reads-kept-a-moved-blob.md) | It has a test. |
| A canceled drain stays allowed to fill `--data`. | [Fixed](bugs/disk-drain-never-ended.md) | Reproduced in a test. |
| Each restart of a host restarts an encoding. | True, and no bug | By the code, only a restart of its encoder or of a target does. The replicas stay listed meanwhile, and the promised time counts from a healthy cluster. |
| A read differed from its file during an encoding. | Not reproduced | 541 slow reads of 30 files were right, while the files were encoded and all 8 nodes were paused a quarter of the time. Each block is hashed before it is sent. |
| 40 fragments stayed on the SSDs. | Not reproduced | With twelve files of 40 MB on 8 hosts, the SSDs had no blob file 35 s after the last save. |
| Pending blobs remained 90 s after a storm. | [Fixed](bugs/orphaned-blobs-outlast-the-documented-time.md) | After 5,000 saves on paused nodes, 14 blobs that no entry listed went between 140 and 150 s. |
| A save still links after its verification has timed out, if it waited for an upload or the entry lists 8 replicas. | [Fixed](bugs/save-linked-to-unverified-replicas.md) | Both cases were reproduced in tests, with corrupt replicas. |
| A repair's copy trims surplus blobs without a verification. | [Fixed](bugs/copy-trimmed-intact-surplus.md) | In a test, a corrupt replica stayed listed and the intact one beside it was dropped. |
| A hung read under `--data` blocks the mover, the compressor or the scrubber. | [Fixed](bugs/hung-read-stopped-erasure.md) | Reproduced in tests for the mover and a verifying audit, whose reads the compressor and the scrubber share. By the code, a `Delete` waits for none of them. |
| One hung small blob blocks 31 other verifications. | [Fixed](bugs/unfinished-verification-confirmed-content.md) | In a test with one hung read on each of two hosts, none of the other 62 blobs was confirmed. |
| A queued deletion misses a listed blob that a running node has lost. | [Fixed](bugs/queued-deletion-hit-the-last-replica.md) | In a test, it removed the last replica when its node returned. |
| A deposed leader's answer makes old blobs count as listed during a save. | [Fixed](bugs/deposed-leader-made-old-blobs-trusted.md) | In a test, a save by hash was acknowledged with two corrupt replicas. |
| One stalled blob ends `fsck --verify` and delays compactions, and an `open` has no timeout. | [Fixed](bugs/stalled-blob-ended-an-audit.md) | Each was reproduced in a test. |
| Socket buffers exceed the memory bound. | [Real, and open](bugs/socket-buffers-exceed-the-memory-bound.md) | The sockets of 1,000 uploads on reused connections held 1,489 MiB. |

## Gaps in the tests

| Gap | State |
|---|---|
| `TestContentSurvivesTwoPairsOfLostHosts` accepted one wrong tolerance. | It has required the exact figure since 7116d38. |
| The sync of the catalog in a deletion had no test. | `TestDeletionSurvivesAPowerCut` fails without that sync. |
| The fix of `disk drain --cancel` was not confirmed on real processes. | 555 drains of two disks were canceled while blobs moved. No blob was lost or repaired. The old race lasted microseconds, so the run need not have hit it. |
