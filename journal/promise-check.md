# Independent check of the promises

The code's own tests could share its blind spots. This check was made apart from the implementation:
it lists what the design and the docs promise, asks whether each test can fail, and repeats the fault
runs on commit `39b0ecd` with unused seeds. [power-cut-check.md](power-cut-check.md) says why it needs
separate VMs.

## Promises and evidence

"Load" is `test/workload`, in both the soak and the power-cut run. "Script" is a one-off black-box
script of curl and CLI commands. Tests with a package name, and the simulation, were not rerun here.

| Promise | Evidence |
|---|---|
| P1: durable on two hosts | Load under power cuts; `TestKillOfAllNodesLosesNoFile`; `TestReadsAndSavesContinueWithAnyNodeDown`; the simulation's disk images at acknowledgement |
| P1: refused otherwise | `TestSaveWithOneHostIsRefused`; `shard.TestSingleVoterRefusesCommands` |
| P2: the right bytes or an error | Load, byte by byte; `TestCorruptContentIsNeverServedAndIsHealed`; `TestReadContinuesFromOtherReplica` |
| P3: reads and listings see acknowledged writes; preconditions are atomic | Load, checked for linearizability; script: 1 of 32 concurrent `If-None-Match` saves succeeds |
| P4: referenced content is never reclaimed | Load at `--reclaim-delay 0s`; `TestLastDeleteRacesNewLink`; `TestReadOutlastsReclamation` |
| P5: no surplus or orphans after 10 minutes | Load, ending in `fsck --verify` and 0 bytes; `fsck.TestFindsPlantedDamage`; script, with default intervals |
| An old or empty disk catches up first | The soak's disk faults; `shard.TestOldDiskDoesNotElectStaleLeader` |
| A storm uploads once, and a failed claim holder is replaced | `TestDigestFirstStormUploadsAtMostTwice`; `TestWaitersReplaceFailedClaimHolder`; `oci.TestPushStormUploadsLayerOnce` |
| A refusal changes nothing; a retry applies at most once | Load; `TestInvalidRequestsChangeNothing`; script: a repeated key after a kill of all nodes |
| Without a quorum, 503 within 15 s | Script: GET, small and large PUT, DELETE and a listing |
| A manifest keeps its layers; front ends share one index | Load; `oci.TestLayerIsStoredOnceAcrossFrontEnds` |
| Repair, third replicas, full disks, forced recovery, rolling restarts | `repair_test.go`; `TestRollingRestartFailsNoOperation` |
| Grants, prefixes and revocation; a hash gives no access | `server.TestGrantsAndPrefixesActAlikeOnAllFrontEnds`; `server.TestTokenWithoutLinkCannotObtainOrDetectContent`; script: a revocation survives a kill of all nodes |
| Retention spares overwritten paths, and tolerates one wrong clock | `retention.TestPathOverwrittenBetweenScanAndDeleteStays`; `retention.TestOneClockAheadExpiresNothing` |
| Limits of size, metadata, headers and batches; header and body timeouts; `--max-requests`; `--shutdown-delay`; rotation of the cluster secret | Script |

## Can the checks fail?

On commit `41015ba`, the load ran through a proxy. It passed with unchanged responses. It failed when
3% of reads had one flipped bit, and also when 3% got a false 404.

| Gap in the harness | Covered here by |
|---|---|
| Any read may fail, so a file that is lost and then overwritten passes. | A search of the histories for status 500 |
| After faults, only the nodes' own counts show that no bytes remain. | The sizes of the blob files, after the power cuts and in the script |
| Its epochs and reclaim delays are shorter than the defaults. | Script: crashes, an erased disk and deletes with default flags |
| It never corrupts the metadata store. | Script: 8 bytes overwritten in one node's write-ahead logs, then in its tables |

## Results

Each of these ran once on that commit.

| Run | Counts | Result |
|---|---|---|
| Four 2-core servers and a client, 110 s, seed 90210 | 4 power cuts of all nodes, 4 of one, 2 pauses, 2 partitions; 37,111 file operations | Passed. `fsck` passed after 2.8 s, and the blob files ended at 0 bytes. |
| Soak on 23 8-core VMs, seeds 7063 to 7269 | 1,035 faults, 5 on each of 207 clusters; 644,624 file operations | Passed. `fsck` passed within 7.5 s, and `physical_bytes` reached 0 within 65 s. |
| The other fault tests, seed 8001 | 17 tests | Passed |
| Acceptance at full size | 8 tests; the link won 5,171 races and the reclaim 4,829 | Passed. The storm made 2 uploads, and one node needed 182 MiB extra for 5 GiB. |
| Script | 59 assertions | **1 failed** |

No request in the soak or the power-cut run got status 500. The Go client gave up on 1 of their 333,029
operations, as documented: a read broke, and its path had changed when it resumed. In a trial of the
script on `41015ba`, a node with a corrupt metadata store exited, and rejoined on an empty disk.

After the last deletes of the power-cut run, `fsck` counted 929 links without refs or bytes. They are
presumably the front ends' hidden, expiring records; their expiry was not observed.

### The failure

`node drain` of three of four hosts was accepted. Each request went to another node, which checked its
own, possibly stale, copy of the members. `DrainMember` now refreshes that copy first. Of 60 attempts,
48 were refused before the fix and all 60 after it. Only that loop and the drain and removal tests ran
on the fixed code. Concurrent drains can still both pass, because the check is not in the log.

## Unchecked

- The design scale: 1,000 hosts, 2 billion paths, a 1 TiB file, and P5 with full-size disks.
- Anything that takes hours in real time: the daily audit, and the expiry of uploads after 1 or 7 days.
- Torn 4 KiB blocks, a missing directory sync on a real file system, and drives that ignore flushes.
- Docker, containerd and podman; systemd; the container image; an upgrade between two versions.
- The speed figures, and the outside S3 and OCI suites, were not repeated.
