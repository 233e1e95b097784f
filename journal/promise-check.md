# Independent check of the promises

The code's own tests could share its blind spots. This check was made apart from the implementation:
it lists what the design and the docs promise, asks whether each test can fail, and repeats the fault
runs on commit `39b0ecd` with unused seeds. [power-cut-check.md](power-cut-check.md) says why it needs
separate VMs. A [second](#second-check), a [third](#third-check), a [fourth](#fourth-check), a
[fifth](#fifth-check), a [sixth](#sixth-check), a [seventh](#seventh-check), an [eighth](#eighth-check) and a [ninth check](#ninth-check) cover later commits.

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
on the fixed code. Concurrent drains could still both pass, until `bc041a7` moved the check into the log.

## Unchecked

- The design scale: 1,000 hosts, 2 billion paths, a 1 TiB file, and P5 with full-size disks.
- Anything that takes hours in real time: the daily audit, and the expiry of uploads after 1 or 7 days.
- Torn 4 KiB blocks, a missing directory sync on a real file system, and drives that ignore flushes.
- Docker, containerd and podman; systemd; the container image; an upgrade between two versions.
- The speed figures, and the outside S3 and OCI suites, were not repeated.

## Second check

Later work added the heartbeat tree, early elections, direct I/O, client readahead and several limits.
This check ran on commit `a9f0e97`, with node processes on one shared 2-core VM. Its load generator and
checker were written apart from the repository, and use only the binary and the public Go client.

### Method

Clients record each request and its answer: saves, links, batches, conditional saves, reads, listings
and deletes through the native API, S3 and the Go client, and image pushes and pulls. Keys are skewed,
and 30 contents are linked and deleted repeatedly at `--reclaim-delay 0s`. Faults prefer shard leaders
and heartbeat relays: a kill of one, two or all nodes, SIGTERM, a pause, an absence beyond
`--dead-timeout`, an erased disk and a restored one. With five nodes, a TCP proxy adds partitions and a
live node that refuses connections.

| Promise | Check |
|---|---|
| P1 | A large write-once file is in two data directories when it is acknowledged. After the faults, a scan of the disks finds every write-once file on two hosts, and all keys are read with one node killed. |
| P2 | The checker hashes every response body itself, and compares ranges byte by byte. |
| P3, P4, refusals | Each key's history must be linearizable (Porcupine). A refused write must never be visible. Any status 500, or any error in the final reads, fails the run. |
| P5 | Large write-once files have exactly two copies, `fsck --verify` passes, and the blob files reach 0 bytes once everything is deleted. |

The checker can fail. It rejected all 160 histories with one altered record: wrong bytes, a false 404, a
stale read or an applied refusal. When both replicas of one file were removed from the disks, the final
reads, the disk scan and the history check each failed.

### Results of the second check

| Run | Counts | Result |
|---|---|---|
| Faults, 5 nodes, seed 41 | 28 faults, 34,809 operations | Passed. The blob files were empty 3 s after the last delete. |
| Faults, 12 nodes with content caches, seed 42 | 21 faults, 30,044 operations | Passed. The Go client failed none of its 10,580 operations in these two runs. |
| Kills and pauses of relays, and a pause of the control leader: 18 nodes, and 12 in a build with fanout 2 | 12 faults, 10,886 operations | Passed. No live node was unlisted or unready. A failed one was unlisted within 6 s, or 9.5 s with fanout 2. |
| Large transfers: a second host killed or paused during a digest-first upload; a replica or the endpoint during reads of 64 and 100 MiB; pacing beside 48 savers | 31 assertions | Passed |
| Full 400 MiB ext4 images, filled twice by concurrent digest-first uploads | 67 saves, 96 refusals with 507 | Passed. Reads, deletes and a restart worked, and saves resumed. |
| `ENOSPC` during an upload; corrupt blocks | 8 assertions | **1 failed**, see below |
| Default intervals: grants, limits, computed MD5s, a storm, 4,000 concurrent saves of one content, the body budget, multipart, retention, `get -r` with a kill, a rolling restart, drain and removal, concurrent drains | 52 assertions, 4,223 operations | Passed. Of four concurrent drains on four hosts, exactly two were accepted in each of 20 rounds. |
| `rm -r` of 121,856 files with a node killed | 5 assertions | Passed. The 1,024 other paths to the same contents stayed readable. |

Operations include the final reads. On the earlier commit `6a4a737`, the two fault runs passed too, with
54 faults and 67,984 operations.

### Findings

**Sparse garbage outlasts P5's 10 minutes.** On `6a4a737`, three nodes with default intervals stored 400
files of 500 kB and 20 of 1 kB, and the small ones were deleted. Of their 40 copies, 17 were still in
segments after 10 minutes and 3 after 22, while `fsck` passed from minute 4. The blob store's page
described that rate limit, but the README promised no orphaned bytes. Compaction has since been
[made faster](residual-garbage.md#the-first-rate-missed-p5).

**A revocation is asynchronous.** While a relay or the control leader was paused, connected nodes accepted
a revoked token for up to 3 s after the acknowledgement. The docs had named only nodes that are cut
off, and are corrected.

**The failed assertion was wrong.** It damaged two replicas in different blocks, read the file once and
expected both to heal. But each block comes from the less loaded replica, so a read can miss the damage,
which then waits for the scrubber. The assertion also did not report a wrong read separately. Its
replacement requires the right bytes, and two intact copies after `fsck --verify`; all 24 rounds passed.
In the last 8, a build that logs each mismatch showed that every damaged blob that a read had met was marked.

**Unexplained.** In a rehearsal on `77523b3` at a load average of 20, 32 of the 4,000 concurrent saves
ended in a transport error or timeout, whose text was not recorded. It did not recur in seven repeats.
One of those, also overloaded, answered 981 saves with 503.

The second check made no power cuts, so it does not test the fsyncs, those after direct I/O included.
It used no client TLS, wrong clocks, forced recovery or outside clients such as rclone. The list under
[Unchecked](#unchecked) still applies.

### Repeat and second reading

One product commit followed that check: `a6131fa`, on lookups after an index failover. The 5-node fault
run with seed 41 was repeated once on `5506ee6`, and passed with 28 faults and 38,034 operations. The Go
client failed none of its 6,273, and the blob files were empty 3.7 s after the last delete.

A model that had written none of these changes reviewed that commit and four test corrections.

| Change | Was the original wrong? | Remaining gap |
|---|---|---|
| `a6131fa` | Yes. Its test passes, and fails without the new barrier. | It left a link with a claimant open to a miss from a deposed leader. That is [fixed](#false-misses). |
| Relay tests, `a5730d2` | Yes. In 4 of 20 runs, the relay ended alive, each time under a new control leader. The fifth caller was not reproduced. | As strict while the leader stays. After a change of leader, the relay's final liveness was not asserted. `aacaa08` replaced it. |
| Relay tests, `aacaa08`: the relay is not a voter | Yes. Of 20 runs, the relay was a control replica in 4, and in 3 of those it ended alive under a new leader. It ended suspect in the other 16. | As strict as the first version, for relays that do not vote. It fails (3 of 3) if no node is ever suspected, or if children never leave their relay. But it passes (5 of 5) without the bypass itself, because children also leave a suspect relay. The test of a paused node catches that (5 of 5). It also passes (15 of 15) without the deadline for a relay that has no leader. |
| The same commit: the wait for the audit | Yes, as a test of heartbeats. Its minute began about 2 minutes after the start, and could reach the audit at 3. | As strict on heartbeats: a flat tree fails with 7 callers. It no longer sees the audit, whose fan-in does grow: 7 callers on 8 nodes, and 29 on 30. |
| Fault harness, `9b50214` | Yes, too lenient. Both checks are now stricter. | `TestExternalCluster` accepted `NoSuchUpload`, as did any run with a clock offset. Both are now [strict](#lost-uploads). The power-cut runs and soaks above predate that. |
| Two replicas corrupt in different blocks | Yes. One read need not meet both blocks. | As strict on the bytes, weaker on repair: `fsck --verify` runs first, so it does not assert repair after a read alone. `volume.TestReadAloneRepairsCorruptReplica` now does, and fails if the reader does not report the block. |

### False misses

Every answer that can come from a local or stale read was traced to the client.

| Source | Finding |
|---|---|
| The claim query, for a native link, a batch link or a registry `HEAD` | **Wrong.** A deposed leader's miss was final in 15 of 15 runs of a directed test. A save without a body now confirms it by a linearizable lookup. |
| The probe of the replicas, for a copy, a manifest push or a completion | **Wrong.** Two unreachable hosts counted as lost content, which the front ends report as 400, 404 or 500. The index leader now tries a repair, which fails with 503 unless every host lacks the content. |
| The shared repair | It may predate the save, and try replicas that were replaced. The save checks the list and the hosts again before it reports a loss. |
| The claim query, for a save with a body | Unchanged. A stale miss costs an upload, and `Commit` decides. |
| Cached locations | Unchanged. A save proves them by `AddRef`, and a read refreshes them linearizably before it fails. |
| Stat, listings, registry links and S3 upload markers | Linearizable namespace reads |
| Tokens | An unknown one refreshes the node's copy. A revocation stays asynchronous. |
| The most shared content, the endpoint list, and the member check of a forced recovery | May be stale. The first two are advisory, and the last must work without a quorum. |

A caller that can send the bytes still gets a miss when no host confirms a replica. A 503 would stop a
digest-first save that an upload can complete. The confirmation costs each miss of a save by hash one
more query, which was not timed. A linearizable claim query would instead slow every hit.

The simulation now links by hash, and fails if a link or a copy misses content that stayed linked. It
catches a build in which every uncached link with a claimant misses. It found neither real defect in
700 seeds each, so the directed tests in `internal/coordinator/volume` guard them.

### Lost uploads

The load now fails on any `NoSuchUpload`, after status 200 too, and on any `BLOB_UPLOAD_UNKNOWN` of an
open upload. Records expire by a majority's clocks, so one wrong clock can only make its own node refuse
the one-hour idempotency key of a completion. Just that is excused: a completion on that node, during
an offset of at least an hour forward or nearly 7 days back.

A one-off test made 850 multipart uploads during nine jumps. It had 183 refusals, all excused, and none
at ±10 minutes or −30 hours. `TestExternalCluster` passed on three local nodes, and reported 9 lost
uploads in 10 s on a build that forgets one in 16.

## Third check

A model that had written none of the code checked `7076b77`, and repeated the main runs on `9f8ff0e`.
The only product changes between them fix its finding. Nodes were processes on one shared 2-core VM.

It reused the second check's load, checker and 12 kinds of fault, with new seeds. The load now also links,
copies and completes uploads of content that stays stored, and repeats registry `HEAD`s and manifest
pushes. A 4xx for those fails the run, except a native link's "no host confirms a replica".

The checks can fail. Each fault run rejected 80 of 80 altered histories, and the removal of one file's
replicas failed three checks. On the older `00f84b0`, the test with both replica hosts down got 18 wrong
answers, and growth from two hosts made no third replica.

### Results of the third check

| Run | Commit | Counts | Result |
|---|---|---|---|
| Faults, 5 nodes, seed 94405 | `9f8ff0e` | 49 faults, 51,995 operations | Passed. The blob files were empty 3.7 s after the last delete. |
| Faults, 4 nodes, default intervals, seed 94402 | `9f8ff0e` | 14 faults, 42,206 operations | Passed. They were empty after 125 s. The Go client failed none of its 12,900 operations in these two runs. |
| Both replica hosts killed, paused, partitioned, dead, restarted or with swapped addresses; one erased and one down | `9f8ff0e` | 7 cases, 12 kinds of request | Passed. Only native links missed, and every retry succeeded afterwards. |
| Forced recovery from a control voter that lacks records which the mirrors have | `9f8ff0e` | 2 clusters, 28 assertions | Passed, after [two fixes](#lost-images). All nodes dropped the lost tokens and retention rule. |
| Grants, prefixes, expiry and revocation on three front ends; TLS with a reload during an upload | `9f8ff0e` | 15 assertions | Passed. Of 12 requests by hash, none revealed stored content without `link`, and 9 did with it. |
| Control leader's disk erased right after a join, a drain, or a new learner or voter | `7076b77` | 20 clusters, 5,997 operations | Passed. Each was healthy within 3.5 s. |
| Residual compaction under reads, default intervals, interrupted by 5 kills and a SIGTERM | `7076b77` | 36 deleted copies in 1.2 GB | Passed. None was on disk after 228 s. |
| The same without faults, on two hosts with 49 segments on the first | `7076b77` | 100 deleted copies in 3.4 GB | Passed. None was on disk after 258 s. |
| Third replicas after growth, a dead host's return or a canceled drain | `7076b77` | 14 assertions | Passed, within 2.6 s |
| Body budget: declared sizes, buffer boundaries, a token's share, the total timeout | `7076b77` | 8 assertions | Passed |
| The second check's large transfers, and its run with limits, retention, a rolling restart and drains | `7076b77` | 83 assertions, 5,028 operations | Passed |

Five more fault runs passed on `7076b77` and `50f1b31`, with 235,506 operations. The first two forced
recoveries failed in the test's own cleanup: it expected manifests whose push had been refused, and left
multipart uploads open. It now requires only acknowledged manifests, and aborts its uploads.

### Lost images

After two of five disks were lost and declared so, 43 of 180 images in three runs could not be pulled.
That loss is documented. But **a repeated push was acknowledged and restored none of them**: the layer's
`HEAD` got 200 from its link alone, and the manifest's `PUT` got 201 because it was committed. A manifest
whose bytes were lost could not be deleted either, so `status` stayed unhealthy.

`50f1b31` fixes the push, and `9f8ff0e` the delete. On that commit, a push restored 10 of 10 damaged images.
All 8 other lost manifests were deleted, and the images that shared their layers kept them.

Two behaviors remain:

- A read or copy of a file whose hosts were both declared lost gets 503, although no retry can succeed.
  `fsck` lists the file, and a save restores it.
- While one token held its whole share of the body budget, another could send a 4 MB batch and 1 MB of S3
  XML, but not 3 MB of XML, which counts 16 times.

### Second reading of two test changes

| Change | Verdict |
|---|---|
| `9ff294e`: `make mutations` tries 30,000 seeds instead of 5,000 | Acceptable, but a weaker bound on the simulation's sensitivity, for every mutation. No check of the product is relaxed. The new `TestFencesFollowSplitAndMerge` fails (3 of 3 each) if a split or a merge drops the floor. The detection rate was not measured again. |
| `374b637`: a relay test's name and set-up | As strict. Its assertions are unchanged, and it passed 5 of 5 runs. |

### Not covered by the third check

It made no power cuts, and used no wrong clocks, full disks, clusters above five live nodes or outside
clients such as crane. P5's bound of 150 deleted copies per host was run only at 50. At 2 s for each further
segment, 150 would take about 8 minutes. The test of the control leader's disk was not shown to fail
without `6b0b9e8`, and may miss that short interval. The list under [Unchecked](#unchecked) still applies.

## Fourth check

This check covers link-first saves, incarnations and node removal, against P1 to P5. P6, compression and erasure
coding are not built. It ran the production binary on loopback, on a 2-core VM that was busy with other jobs (load
average 10 to 25). The recorder and the checker were Python scripts that share no code with the project's harness.

### Method of the fourth check

Twelve clients used the native API, S3 and the registry on random nodes, without retries. Eight of them deleted the last
path of a content and saved, linked or copied it again, concurrently or up to 7 s later. Faults ran one at a time: kill
one node or all, pause a leader, restore an old copy, empty, clone, move, swap addresses, drain and remove. Two more were
aimed at the save protocol:

- Kill the coordinator of 20 new saves, also while an index or namespace leader is paused. Then read, copy, link by hash
  and delete those paths through other nodes.
- Pause the coordinator of 16 duplicates and 8 new saves for 6 to 16 s, and delete the last refs meanwhile.

| Promise | Check |
|---|---|
| P1 | Each content starts with a unique marker. After a kill of all nodes, the markers of acknowledged files that are never overwritten must be in two data directories. |
| P2 | Every body has the SHA-256 of a write to its path that was not refused. |
| P3 | No read returns a value that an acknowledged write, or another read, has superseded. A write of unknown outcome may apply at any later time. |
| P4 | No 500, and no `content_missing` for a copy. Every path is read before and after convergence. |
| P5 | `fsck` passes. In `blobs/`, each live marker occurs twice and each deleted one never. |

The checker can fail: after all three disks of a cluster were rolled back, it reported 24 violations of P3.

### Results of the fourth check

*Fast* is `--epoch-interval 1s --reclaim-delay 0s --dead-timeout 20s`. Times count from the last delete, and are upper
bounds, because all paths were read first.

| Commit | Nodes, settings | Faults | Records | Violations | `fsck` clean | Disks clean |
|---|---|---|---|---|---|---|
| `a0c554b` | 4, default | 16 | 5,505 | 0 | 223 s | 250 s |
| `a0c554b` | 4, fast | 29 | 8,987 | 0 | 18 s | 31 s |
| `401e77f` | 5, fast, `--split-rows 150` | 16 | 8,579 | 0 | 13 s | 31 s |
| `9f65907` | 6, fast, `--large-cluster-hosts 5` | 14 | 5,477 | 0 | 12 s | 20 s |
| `3881b1f` | 4, fast | 4 | 2,357 | 0 | 7 s | 9 s |

Of 247 saves whose coordinator was killed before it answered, 99 became visible, all intact. Of the links that raced
with a last delete, 626 succeeded and 266 missed.

The reproductions of the first release's faults ran on `a0c554b`. Those with node faults used fast settings.

| Scenario | Result |
|---|---|
| Restored disk, with a swapped or reused address | 503 until the third node starts, then 12 of 12 changes |
| Twins | The earlier one exits. 16 of 16 files remain. Either directory can be kept. |
| Removal under load | 169 of 169 files have two copies |
| Changed `--host` or `--zone`; no `--host` | `content_misplaced`, mended within 5 s; one host, and saves are refused |
| Removed `metadata/`, truncated log | Converged in 22 and 17 s. No blob outlives its file. |
| Paused control leader, `--dead-timeout 30s` | Repaired after 32 s |
| 1,000 of 10,000 files of 8 kB deleted | All erased within 21 s. The three nodes wrote 215 MB meanwhile, metadata included. |
| 500 stalled ranges; 225 listings; 2,000 uploads | Peak memory of 171, 579 and 122 MiB. Another token's save and listing took 8.7, 11.3 and 1.3 s. |
| 400 idle connections at a limit of 200 | `/-/ready` answers in 1.9 s |
| awscli 1.45 and 2.36, s3cmd, rclone, mc, wget | All work. An empty PUT gets its 100. `rclone check` finds a change in a native 20 MiB file. |
| Literal `;`, `partNumber=1`, stalled body, ListBuckets, S3 503s in metrics | As documented |
| BuildKit cache index; delete of a listed child; `logical_bytes` of an image | 201; 405; counted once |
| Upgrade from a killed first release, itself killed three times | 173 of 173 paths |

### Findings of the fourth check

1. **`status` was healthy while files had one copy.** After a disk was restored, 237 of 1,000 files were on one host, and
   `status` listed no problem during the 11 s of repair. The docs then allow the next host to stop. On `9f65907`, the
   same steps give `content_degraded` until the last file is repaired.
2. That repair makes more copies than it needs. On `9f65907`, 345 files lacked one copy, and the disks gained 547.
3. Directly after a delete, `logical_bytes` has fallen but `reclaimable_bytes` has not risen, so "Space saved" is too low.
   It was right 2 s later, and the docs now state that delay.

A wrong guess: a `Link` whose two sealed blobs are both on nodes that were removed while the coordinator was paused might
replace a good file with a lost one. Three runs on `9f65907` reached that order, and all 18 saves were acknowledged and
readable. Killing the coordinator directly after that `Link` was not tried.

### Not covered by the fourth check

Power cuts, partitions, full disks, wrong clocks, overlapping faults, multipart uploads under faults and more than eight
nodes. A kill keeps the page cache, so the check of P1 does not test fsync. The marker scan omits registry blobs. Not run:
the Java and .NET SDKs, awscli 2.17 with a 507, claims and outbox backpressure under overload, systemd and the container.

## Fifth check

This check adds P6, compression, erasure coding, several disks, prefix policies and backup. A model that had written none
of the code extended the fourth check's scripts. They ran the production binary on one 8-core VM, as two clusters at once:
13 nodes without zones, and 12 in three zones with `--split-rows 600`. Each node had two `--disk` directories.

### Method of the fifth check

Clients used the native API, S3 and the registry on random nodes, without retries. Files had 0 B to 48 MiB, and were random,
compressible or mixed. The load had duplicates, links, copies, ranges, multipart uploads, overwrites and deletes.

Faults ran one at a time: kill a leader, a coordinator or all nodes, pause, partition two nodes, restore an old image, clone,
swap addresses, drain and remove, empty a node or its `--data`, and erase, roll back or drain one disk. During a pause or a
partition, paths were overwritten through the majority and read at once through the isolated nodes.

| Promise | Check |
|---|---|
| P1 | After a kill of all nodes, acknowledged files that are never overwritten have blobs on two hosts' disks. |
| P2, P3, P4 | As in the fourth check, also for ranges and tags. The final listing and `du` equal the reads. |
| P5, schemes, zones | `fsck` passes. A scan of the disks finds as many blobs as each scheme has, on distinct hosts, no more in a zone than it can lose, and no orphan. |
| P6 | After convergence, a shard's leader and another voter are destroyed at once. From 3 s later, every path must be readable, and saves succeed. |
| Immutable prefix | Of three racing saves, and later overwrites, copies and deletes, only one value is ever acknowledged or read. |
| Trash | Every overwritten or deleted version is listed, restored and read after the loss of the two hosts. |
| Quota | Concurrent saves through one node stay within it. A full prefix accepts no save during the faults. |
| Backup | It is made during the faults and restored into a new cluster. Each path counts as a read that lasted the whole run. |
| Damaged fragments | 3 or 7 of 9 have a flipped bit, or are truncated, deleted or exchanged. Reads must succeed with 3, and return no wrong bytes with 7. A save must heal them. |

The checks can fail. On `c18b5de` they rejected 3,489 of 3,489 falsified records: wrong bytes, stale, lost and unreadable
files, and saves past a policy. Each run also rejects falsified disk scans and trash lists.

### Results of the fifth check

Figures are for both clusters together. *Clean* is the longest wait for `fsck` and the disk scan.

| Commit | Settings | Faults | Records | Violations | Clean | Damaged fragments |
|---|---|---|---|---|---|---|
| `f7d3a07` | Fast, no partitions | 45 | 52,365 | 0 | 6 s | Not run |
| `f7d3a07` | Fast | 38 | 56,009 | 0 | Under 15 s | Not run |
| `f7d3a07` | Default | 30 | 37,895 | 0 | 171 s | **Failed** |
| A development build with the fixes | Fast | 47 | 43,930 | 0 | 6 s | Passed |
| `c18b5de` | Fast | 51 | 58,011 | 0 | 8 s | Passed |

The scripts had three errors. A first run was abandoned because its ports were in the ephemeral range. The run in the first
row reported the cleanup's deletes, after `protect rm`, as violations of immutability. The search for leftover damage compared
only bytes, so it reported correctly rebuilt fragments. It now compares names too, and still fails on `f7d3a07`.

The first node was also restored to its image from before the others joined: while they ran, while they were down, and
beside two empty joiners. It gave no wrong answer. After a plain restart, `recover confirm-only-voter` let the cluster form.
After a mistaken confirmation of the image, that node stayed apart and answered 503, and the others kept all files.

### Findings of the fifth check

1. **A fragment file with another fragment's bytes passed `fsck --verify`.** Readers rejected it, but its node verified it
   against its own header, so it was never repaired. With 7 of 9 exchanged, a new save was acknowledged and stayed
   unreadable. `c18b5de` fixes it.
2. Three isolated failures kept `repair_failing` for a minute, because saves kept the encoding queue from emptying.
   `a299ed4` fixes it.
3. Beside empty joiners, the restored first node did not find the returning members in 40 s. Its log named
   `confirm-only-voter` only after 61 s. With `18d2f3c`, these took 2 s and at most 10 s.
4. In one of six runs with damaged fragments, on `f7d3a07`, a read was aborted 2 s after the save that healed its
   content. P2 permits that error. `63d256e` fixes the [likely cause](coded-reads.md#an-aborted-read).

### Second reading for the fifth check

| Change | Verdict |
|---|---|
| `TestRestartedFirstNodeAdmitsTheOthers` became two tests | As strict, and stricter on safety. The old test required an unconfirmed only voter to lead, which lets an old image fork the cluster. Its admission and save remain, after the confirmation. Only its second restart, with join addresses, is gone. |
| `shard/only_voter.go` | No defect found. A confirmation, also the implicit one of `declare-lost`, covers every shard until the node restarts. |
| `TestManifestDeleteDuringPush` | As strict. It asserts the pair of statuses at each write, and keeps its checks of tags and leftovers. The product is weaker, as documented: a push that loses to a delete gets 503 instead of 201. |

### Not covered by the fifth check

Power cuts, and so fsync; full or hung disks; wrong clocks; overlapping faults; the loss of a zone; codes wider than `rs(8,3)`;
retention; a quota's overshoot across nodes; backup to S3; and upgrades. The scan exempts registry blobs, and in segments it
finds only content that the load generated. Default settings were not repeated on `c18b5de`.

## Sixth check

This check adds the Go client with its hedged writes, early elections, overlapping faults, the loss of a zone and the upgrade
from `ad0dd7d`. A model that had written none of the product's behavior extended the fifth check's scripts, and kept all their
checks. They ran on two 8-core VMs, each with two large clusters at once.

### Method of the sixth check

| Promise | Added check |
|---|---|
| A write of the Go client applies at most once | Proxies withhold requests or responses for up to 1.5 s, and deliver a request even after the client has canceled it. Each path has one writer, which saves, links, copies, batches and deletes in sequence. |
| Any error of the client but "outcome unknown" means no effect | Such a write must never be read. A condition that holds must never get 412. |
| Conditions are atomic | Of three saves with one `If-Match`, only one is ever acknowledged or read. |
| P1: a save that cannot reach two hosts is refused | An isolated leader gets new, duplicate and empty files. |
| P3 for listings | Listings count as reads during the faults, also on deposed leaders. |
| P6 | Reads must succeed from the moment of the loss, in one run after 40 s without requests. |
| Converged content survives the loss of a zone | Four of 12 hosts stop, and every path must be readable. |
| An upgrade loses nothing, and there is no downgrade | Half of the loaded nodes are upgraded 6 s before the others. All are killed within 1.5 s of the last start. The old binary must refuse a converted directory. |
| Operator mistakes are harmless | `node remove` and `disk remove` without a drain, a second `init`, and a second process on one directory must fail. A paused node is declared lost, and then resumes. |

The new faults are ten pauses of leaders for 0.1 to 0.9 s, a one-way partition, a kill during another node's pause, and `SIGTERM`.

### Can the sixth check fail?

| Planted defect | Result |
|---|---|
| 10,024 falsified records | All were rejected. |
| The proxies strip the idempotency key from late requests | 286 violations in the four runs |
| A build whose leaders answer reads without a quorum | 25 violations of P3 |
| A build that keeps deleted files, and makes no third replicas | 161 violations of P5, and 14 failed reads after the loss of two hosts |
| A build that ignores the watermark | Files were lost, and the check of the backup failed. The run was stopped before its final reads. |

### Results of the sixth check

Each run was made once, on `1e8b8df`. *Late* counts the abandoned attempts that a proxy delivered and a node answered with success.

| Run | Faults | Records | Late | Violations | Clean |
|---|---|---|---|---|---|
| 13 hosts | 16 | 48,910 | 180 | 0 | 8 s |
| 12 hosts in three zones | 12 | 61,220 | 261 | 0 | 9 s |
| 13 hosts, upgraded under load | 18 | 69,024 | 240 | 0 | 10 s |
| 12 hosts with default intervals | 11 | 22,257 | 94 | 0 | 164 s |

No operation of the Go client failed. The scripts for damaged fragments and for the first node's old image passed too.

Rehearsals on earlier commits found only errors of the scripts. They pushed tags before the prefix was immutable, read through
the stopped zone's nodes, and crashed in a summary. One short run had too few keyless writes to show a violation.

### Findings of the sixth check

1. **Open:** after several faults in a row, `repair_failing` stays for a minute beyond the last failed encoding. `31792df`
   addressed it, but it recurred in three of the four runs. The cause is unconfirmed, and all content converged.
2. **Open, from reading:** `83ad0cf` protects the right half of a split during a forced recovery by a list in memory. A
   survivor that restarts between two rounds of that `declare-lost` loses the protection. The mark has since been made durable.

### Second reading for the sixth check

The storage, coordinator and core layers, the content, index, namespace, fence and watermark services, and the peer transport
were read in full at `1714766`, and their later changes up to `1e8b8df` as diffs. That found no other loss, wrong answer or leak.
The existing tests that changed since `97a00de` were compared with their old versions. Most changes were mechanical.

| Change | Verdict |
|---|---|
| `history.findEarliestEffect` | As strict, because it only narrows a put's interval. It excludes only orders that a read refutes. |
| `TestFullNodeMovesBlobsAway`, `TestFailedLeaderIsReplacedBeforeTheElectionTimeout`, the simulation's accepted panics | Stricter |
| `TestLastDeleteRacesNewLink`, `TestRebuild`, `TestFrontEndsShareOneBudget`, the witness tests, the test of stalled mirrors | As strict |
| `TestUploadOverlapsHash`, `TestOverwritesWaitForTheOutbox`, `TestNewContentGetsItsFinalScheme`, `TestIntactRestartKeepsTerm` | The same assertions, but only after leaders and members have settled. They no longer cover a handover or a snapshot by chance. |
| `TestDuplicateIsStoredAgainOnlyAfterTheProbeTimeout`, `TestProbeWaits`, `TestBackgroundReplicationIsPaced` | They follow changed constants of the product. A busy host now gets 1.5 s instead of 0.5 s. |

### Not covered by the sixth check

Power cuts; full, slow or hung disks; wrong clocks; the loss of a quorum; codes wider than `rs(8,3)`; files above 48 MiB;
retention; tokens and TLS; and separate machines. The disk scan has the limits of the fifth check.

### Repeats after later fixes

All seven suites passed again on 785a4ef, and on e65ee63. There the first run of the suite with default intervals was stopped
without a result after about 12 minutes, and its logs were not kept. The second run passed.

## Seventh check

This check adds extents, the hot tier, the shards' write-back table, packed batches, power cuts and the upgrade from `704c5f7`.
A model that had written none of these wrote a new load generator and checker, which are not in the repository. Each cluster
had an 8-core VM to itself, and each node one or two `--disk` directories on the file system of `--data`.

### Method of the seventh check

76 clients record each request and its answer. They use the native API, packed batches, `put -r`, `get -r`, `rm -r`, S3 with
multipart uploads, and the registry. Files have 0 B to 48 MiB, and after the first five runs a few have up to 148 MiB. Keys
are skewed. Half of the file saves repeat a content that was deleted or overwritten shortly before, at a `--reclaim-delay` of 0 to 5 s.
Large reads come in bursts of 45 s, so that blobs enter and leave the hot tier. Epochs last 1 s, except with default intervals.

| Faults, which prefer shard leaders | Kinds |
|---|---|
| Processes | `SIGKILL` of one, two or all nodes; `SIGTERM`; pauses of 0.1 to 24 s; a kill during a pause |
| Network | An isolated node, a one-way partition, and 2 to 5 nodes cut off |
| Disks of one host | An erased host, `--data` or `metadata/`; an old image of the host, `--data` or the disks; truncated or overwritten extents |
| Others | A drain and removal; a power cut of all nodes; the upgrade after a kill of all nodes |

| Promise | Check |
|---|---|
| P1 | An isolated node acknowledges no save. Acknowledged files remain readable after power cuts and erased hosts. |
| P2 | The checker hashes each body, and compares ranges byte by byte. No response has status 500. |
| P3, listings, atomic conditions, refusals without effect | Each key's history is linearizable (Porcupine), with the final reads. |
| P4 | Every key can be read after the faults. A manifest's layer is never missing. |
| P5 | `fsck --verify` passes. Contents carry their seed, and a scan of the disks finds none without a path (not in the first five runs). No blob file remains once all paths are deleted. |
| P6 | Two hosts are destroyed at once. All keys are read and one file is saved immediately. All keys are read again after the rebuild. |

### Can the seventh check fail?

| Planted defect | Result |
|---|---|
| 30,011 falsified records: wrong bytes, a false 404, a stale read, an applied refusal | All were rejected. |
| A build that does not sync extents, and one power cut | A read got 500, and `status` reported lost content. The run was stopped there. |
| A build that punches no holes | The scan found 618 contents without a path, after `fsck --verify` had passed. |

### Results of the seventh check

No run violated P1 to P6. Each of the last five had 8 minutes of load on `e330aa9`. *Promotions* counts blob files that
left `--data` and returned, also with an old image. *Clean* is the time from the end of the load until `fsck` passed.

| Run | Faults | Operations | Promotions | Clean | Clean after the loss of two hosts |
|---|---|---|---|---|---|
| 13 hosts, processes and network | 52 | 280,164 | 1,322 | 15 s | 30 s |
| 12 hosts, disks | 30 | 410,247 | 263 | 30 s | 32 s |
| 12 hosts in three zones, upgraded under load | 34 | 282,086 | 718 | 20 s | 16 s |
| 12 hosts with default intervals | 45 | 311,105 | 0 | 64 s | 55 s |
| 12 hosts, 6 power cuts | 61 | 235,701 | 71 | 19 s | 16 s |
| Five earlier runs on `72ac173`, with 3 power cuts | 225 | 1,385,671 | | 12 to 63 s | 15 to 54 s |
| Five on `d119264`, with 3 power cuts, one of them with 22 hosts and `rs(16,4)` | 177 | 1,342,062 | | 9 to 28 s | 14 to 33 s |

Each file of a batch or listing is one operation. No final read needed a second attempt. In the last run with disk faults, the
first `fsck --verify` found 9 damaged blobs on the two hosts whose extents had been overwritten last. They were then repaired.

### Finding of the seventh check

**`fsck` reported damage that did not exist.** In one run it listed 114 `wrong_ref_counts`, "has a ref and no entry", on an idle
cluster, and passed 11 s later. The hashes were adjacent, and the first was the key at which an index shard had just split.
The first guess was that the scan of the entries had skipped rows. In fact the scan of the refs had repeated them: after a split
between two pages, it restarted at the split key. `704c5f7` has the same code. `80bdae7` keeps the cursor, and
`TestSplitBetweenPagesRepeatsNoRow` fails without it. A scan over several partitions can still repeat rows.

Two errors of the checker were corrected on the way. The first runs recorded "no files under" from `rm -r` as an unknown outcome,
and not as a read of absent files. Seven runs also had about half of their file system free, probably too little for promotions.

### Second reading for the seventh check

The existing tests that changed since `704c5f7` were compared with their old versions, except for the benchmarks, the
simulation, and the moved tests of placement and pacing. No fault test became less strict.

| Change | Verdict |
|---|---|
| `test/faults`: address, claim, command, repair, step and the zone test | Stricter. They wait for the state that a sleep had assumed, and keep their assertions. |
| `test/faults`: bulk disks, disks, encoding steps | As strict. They find blobs in extents, and the new breakpoint still follows the seal. |
| `index/testdata/floor` | As strict. The repeat gets its true result, because its ref exists. The state is unchanged, and the repeat for a released ref still gets "outcome unknown". |
| `TestContentSurvivesTwoPairsOfLostHosts` (`97f3355`) | Slightly less strict. It accepts one report with queued content and any tolerance, if the tolerance is exactly 2 after 10 ms of virtual time. A lasting error still fails. |
| `TestOldCatalogFindsMovedBlobs` | Less strict. A moved blob was present at once, and is now only not lost until the adoption has ended. |
| `TestUploadOverlapsHash` | Lost its case of a token without `link`, with the proofs of possession. |
| `TestGetReadsMoreSmallFilesAtOnceThanLargeOnes` | Removed with the batches. No test was found for the default of 16 concurrent requests. |
| `TestDamageIsDetected`, `TestRebuildRunsOnASourceIfItsTargetIsBusy`, the record cache's test | Assertions went with the read-back, the rule for congestion and the cache. Two new tests cover wrong parity and a host that stores other bytes. |

### Not covered by the seventh check

Separate machines and real hard disks; a power cut of only some nodes; full, slow or hung disks; wrong clocks; forced recovery;
a second fault during the repair of a disk; the hot tier with default intervals; retention, trash and quotas; tokens other than
the first, and so proofs of possession; and TLS. `--audit-interval` was at most a minute in seven runs, but no damage was planted for the audits.
The scan exempts registry layers and contents of up to 96 bytes. It finds contents without a path, and leaves surplus copies to `fsck`.

## Eighth check

This check covers `4744cd3`, and was [repeated](#repeat-on-the-final-code) on the final code.
A model that had written none of the product extended the seventh check's load
generator and checker, which are not in the repository. The [promises and their checks](#method-of-the-seventh-check) stay.
Each cluster ran on one 4-core VM, and each node had two `--disk` directories on the file system of `--data`.

### Gaps of the seventh checker

| Gap | Now |
|---|---|
| A history whose check timed out, a node's panic and a failed `fsck --verify` did not fail a run. | They do; the last only for missing or damaged data in a run that damaged no extent. |
| Any 412 passed. | It must be linearizable too. |
| Pushes reused 40 layers, and so restored any lost one. | Further images have a unique layer, sent in two chunks through random nodes. A blob delete races with a third of those pushes, and half of the images are deleted. |
| Only the CLI used idempotency keys. | Attempts overlap, and a duplicate arrives up to 5 s after the acknowledgement. |
| It sent no JSON batches or S3 copies. | It sends both. The load has 87 clients. |
| Only `fsck` counted surplus copies. | The scan of the disks allows three copies of an incompressible file of up to 1 MiB, and one set of data fragments of a larger one. |
| Two hosts were lost only on an idle cluster. | A shard's leader and another of its voters are destroyed 4 s after the load resumes on a converged cluster. Only content that was saved in those 4 s may be unreadable, and saving it again must restore it. |

| New faults | What happens |
|---|---|
| Flapping during moves | Two voters of a shard are drained. For 25 s, partitions of 0.1 to 2.2 s divide its voters, a quarter of them one-way. |
| A leader without a quorum | All followers of a namespace shard pause for 13 s, which exceeds a save's timeout. |
| Commands that must be refused | `node remove` and `declare-lost` of a running node, `disk remove` of an active disk, a second `init`, a second process on one directory, the disk of a lost node, and a downgrade |
| Other operator mistakes | A drain of all hosts, repeated `disk drain --cancel`, disks swapped within and between hosts, a start without a disk, deleted extents, a twin, `declare-lost` of a paused node, and `rm -r` followed by `trash restore` |
| Upgrades under load | Only four nodes are upgraded at first. All are then killed, and started on the new binary. The cluster of `ad0dd7d` gets its disks at that start. |

### Can the eighth check fail?

| Planted defect | Result |
|---|---|
| About 2,000 falsified records in each run | All were rejected. |
| A duplicate acquires no ref. | 99 violations in the record, and `fsck` listed 723 dangling links. |
| A command that timed out is reported as refused. | **Missed at first.** With the leader without a quorum, 15 histories were not linearizable. |
| Idempotency keys are ignored. | **Missed at first.** With the late duplicates, 4 of 6 histories were not linearizable. |

The leader without a quorum and the late duplicates were added because of those two misses.

### Results of the eighth check

No run violated P1 to P6, and no final read needed a second attempt. *Clean* is the time from the end of the load until `fsck` passed,
and *empty* that from the last delete until no blob file remained. The third and the fifth run shared a VM.

| Run | Load | Faults | Operations | Clean | Empty |
|---|---|---|---|---|---|
| 12 hosts, upgraded from `ad0dd7d`; processes, network and flapping | 8 min | 33 | 170,650 | 24 s | 6 s |
| 12 hosts in three zones, upgraded from `704c5f7`; disks | 6 min | 25 | 157,676 | 25 s | 10 s |
| 13 hosts, operator mistakes | 7 min | 34 | 121,847 | 3 s | 6 s |
| 12 hosts, with 4 power cuts of all nodes | 8 min | 61 | 158,609 | 8 s | 6 s |
| 12 hosts with default intervals; flapping | 3 min | 15 | 34,928 | 146 s | 176 s |
| 12 hosts, older copies of disks | 3 min | 14 | 109,536 | 17 s | 7 s |

The 10 faults of flapping had 128 partitions, during which shards gained 69 new voters. Isolated nodes received 259 saves, and acknowledged none while isolated.

**The loss of two hosts can take much of a new tree.** It made 0, 1, 0, 45, 0 and 1 files unreadable. P6 exempts them, and saving them
again restored them. All 45 were at most 3.3 s old, and 44 came from one `put -r` of 150 files, so the files of a batch do not fail independently.

**`fsck --verify` reported garbage that did not exist.** In the run with disk faults, it followed a clean `fsck` and found one blob that a fault had
overwritten. It also counted 97 MB of erased bytes that held disk blocks, with examples on hosts whose disks had been replaced by older copies.
It has such extents compacted, and the scan of the disks ran after it. The guess was that an older copy leaks deleted content. Two directed
tests refuted that: deleted blobs in an older copy, and a record that the copy held only in part, were erased by the first look, after 20 to 32 s.
The sixth run then scanned the disks first, and found no deleted content. `fsck --verify` counted 55 MB, the compaction freed 56 KiB, and it
passed 6 s later. Presumably the rescan of an older extent counts its holes a second time.

### Fixes through real clients

The fixes since `704c5f7` mostly had in-process tests. A script repeated their cases on 4 to 9 node processes of `4744cd3`, where all passed.
The same script ran on `704c5f7`, to show that it reaches each fault.

| Case | Client | On `704c5f7` |
|---|---|---|
| Compressed files of 0.3, 3 and 20 MiB, the weak ETag, `q` weights | aiohttp 3.13.2, httpx 0.28.1, curl | 7 of 9 checks fail. |
| A PUT times out on a paused node, and its retry and a DELETE succeed. A signed attempt arrives after a DELETE. | boto3 | 2 of 8 objects return, and so does the late one. |
| A duplicate whose hosts are paused and erased, and whose coordinator is killed | urllib | HEAD gets 200 and GET 503, in 2 of 2 runs. |
| Restore: inherited protection, order of rules, attributes, a cut and a stalled S3 response. The cluster as its own backup target. | CLI | All fail. |
| `--keep-last`; a changed mode, `rm --dry-run` and `cp -r` under an immutable prefix | CLI | All fail. |
| A refused manifest, a backup under `--since-read`, signature tags, layers and parts beyond a quota, the trash's total | skopeo, boto3, CLI | All fail. |
| A token that outlives its creator, its log line, and the `env` file | CLI | All fail. |
| An unmounted `--disk`, also behind a symbolic link | CLI | It becomes a disk. |
| Stalled reclamation, the gauge after a restart, an expired certificate | CLI, curl | All fail. |
| The order of the trash with one clock, `disk drain --cancel`, refs after a forced recovery and a restart | CLI | **No fault appears,** so these do not confirm their fixes. |
| Go's `src` tree on 12 nodes: 8 `put -r`, 4 `get -r` and 8 `rm -r` at once, three times on a 4-core VM | CLI | Not run |

The first versions of the first three cases passed on `704c5f7` too. The file was not stored compressed, the PUTs had only one size, and
the coordinator had saved too few new paths to speculate. Of 27 commands with bad input, 26 failed with a message that names the cause.
`put -r` of a regular file saves that file, as it does in `704c5f7`.

### Repeat on the final code

Two product fixes followed: that of the false garbage above, and one of a forced recovery after a merge. The first five runs were
repeated on `0671c4c`, with the scan of the disks before `fsck --verify`. None violated P1 to P6, and no final read needed a second attempt.

| Run | Load | Faults | Operations | Clean | Empty |
|---|---|---|---|---|---|
| Upgraded from `ad0dd7d`; processes, network and flapping | 7 min | 25 | 133,497 | 21 s | 7 s |
| Upgraded from `704c5f7`; disks | 7 min | 30 | 182,094 | 29 s | 6 s |
| Operator mistakes | 7 min | 34 | 117,988 | 3 s | 7 s |
| 5 power cuts of all nodes | 7 min | 55 | 143,155 | 8 s | 6 s |
| Default intervals; flapping | 3 min | 13 | 35,410 | 143 s | 174 s |

Shards gained 52 new voters during 98 short partitions. The losses of two hosts made 3 new files unreadable until they were saved again.
`fsck --verify` failed once, with 6 corrupt blobs after the last overwrite of extents, and passed 12 s later. The directed test of an older
copy no longer reports garbage. A `declare-lost` of two of three voters passed on four node processes, but did not aim at a merge.

### Not covered by the eighth check

Separate machines and real hard disks; a power cut of only some nodes; full, slow or hung disks; wrong clocks; the removal of expired
tokens, which takes a day; and, under load, the recovery of a lost quorum, retention, quotas, proofs of possession and TLS. The flapping
was not run on `704c5f7`, so it is not shown to find that release's two leaders. Few blobs returned to the hot tier, if any.

## Ninth check

This check covers offers, notices, deferred repair, maintenance, sites and the lifetimes of deleted files. A model that wrote none of it ran builds from
`909a7443` to `469478f1`, as 4 to 16 processes on four shared cores, with their data on tmpfs. Its scripts are not in the repository. Partitions dropped
packets in the kernel. Power cuts, delays and stalled syncs came from the fault injector. Most runs used `--reclaim-delay 0s` and `--epoch-interval 1s`.

Each client owns its paths, and knows their possible states. After 60% of its saves, it at once saves by hash or reads through a random node. Almost half of the saves use one of 40
shared contents, which keep losing their last path. A run of this load ends with a read of every path, and most with `fsck --verify` and a delete of all paths.

### Can the ninth check fail?

| Planted defect | Result in 12 s of load |
|---|---|
| A miss reads no notices, and `Commit`s are 4 s late. | 118 of 192 saves by hash missed. |
| Acquisitions are dropped. | 101 reads got 500. |

### Results of the ninth check

No run violated P1 to P6.

| Promise | Run | Result |
|---|---|---|
| P1 to P5 with offers; acknowledged content is found by its hash | 9 to 12 hosts, 125,404 operations, 77 faults: power cuts, pauses, partitions, slow links, stalled syncs, old and full disks, drains and a replacement. In three of the four runs, the index split into 23 to 29 shards. | No wrong answer or miss |
| The upgrade from `e0dbde8` can be rolled back | 9 and 10 hosts, 38,004 operations: upgrade, rollback, upgrade, a finalization beside a dead host, and a power cut of all nodes | The same |
| Every front end sees a file whose `Commit` is late | 27 uses through the native API, the CLI, S3 and the registry, at two sizes, with `Commit`s and acquisitions delayed by 4 s | All pass with notices. With distant sites, a save by hash and a registry mount ask for the bytes, as documented for a save by hash. |
| `ok-to-stop`, `node remove` and `declare-lost` allow for those files | 24 rounds of 40 files in that build, whose coordinator then loses power | All are readable. |
| P6 with a deferred repair | 15 and 16 hosts, 12 rounds: an awaited host and a second fault. Two more are killed as soon as `status` shows a tolerance of 2. | All files are readable. |
| P6 during a maintenance | Two of 14 hosts, or one of three zones, are away, and two others are destroyed in turn. 8,467 operations | Nothing is lost. The second cluster serves again when its zone returns. |
| Three sites survive the loss of one | Round trips of 40 and 150 ms, 21,948 operations: a site is cut off beside a restart, loses power, flaps, is in maintenance and is destroyed. | 3,510 reads of recently written paths succeed. Three saves by hash miss during faults, which the manual allows. |
| Two sites keep the content of a lost one | 8 hosts, 1,484 paths, `declare-lost` of four | No path is lost. |
| Sites can be added, drained and removed | 9 hosts get labels, and a site loses power as soon as `status` tolerates that. One of four sites with 6,000 files is drained during power cuts. | All files are readable. |
| P3 beside a deposed leader in a home site | 23,839 reads of one counter, 18 partitions and pauses | No stale read |
| 200 prefixes can have a home | 6 hosts, whose namespace splits into 629 shards and merges again, under load | No error |
| `--keep-last` allows for deletes from before the rule | 120 prefixes with 69 random saves and deletes each, on over 200 shards, during power cuts | Exactly the 228 of 1,679 files that a model of the rule selects are deleted. |
| P5 for pending blobs beside 35 namespace shards | Default intervals, and 654 pending blobs after pauses and power cuts | `fsck` passes after 173 s. |
| Coded uploads survive two hosts or a zone | 285 uploads on 12 hosts, with kills and pauses in the body | All are readable. |
| The rate limit starves no large transfer | `GOMAXPROCS=1`, and 144 files of 5 to 48 MiB through one node, beside small saves and paused hosts | The slowest save takes 4.3 s, and the slowest read 2.7 s. |
| A full cluster refuses saves, and recovers | 53,654 operations fill nine file systems, and then all nodes lose power. | Nothing is lost, and saves resume after the deletes. |
| Bad input is refused | About 60 calls of `node maintenance`, `drain`, `ok-to-stop` and `home` | Each refusal names its cause. |

### Findings of the ninth check

**The repair of a silent site makes coded files depend on both others.** On 12 hosts, one of three sites was stopped for ten dead timeouts. Repair replaced `rs(6,3)` in three
sites with `rs(4,2)` in two. The site then returned intact, another was destroyed, and 22 of 32 coded files were lost. On 9 hosts with an announced maintenance, none was.
No promise covers those two overlapping failures. The manual now [describes the risk](../docs/operations/sites.md#a-long-outage).

| Smaller finding | State |
|---|---|
| During the maintenance of one of three zones or sites, new large files keep their replicas beside their code, and `status` reports `repair_failing` and `content_misplaced`. | Documented |
| `status` counts only content that the index lists. With the 4 s delay, it showed a tolerance of 2 for files with one or two replicas, and 12 of 16 kills of two hosts then made some unavailable. | Not tried without that delay. `ok-to-stop` waits for such files. |
| Four saves by hash, during a power cut or a partition, got 503 with "was fenced or overtaken 8 times". Their logs show unanswered probes and waits for a repair, and no link. | The refusal is safe, but its message names the wrong cause. |
| With the 4 s delay, one run reported `cleanup_failing` for 80 s, while its log showed timeouts of the watermark. | Not seen without that delay |

Two runs were repeated after the whole machine had stalled for about a minute under memory pressure. A first run with 200 homes shared its cores with several other clusters,
and `status` then took over 10 s during a storm of elections.

### Not covered by the ninth check

Separate machines, real disks, wrong clocks and TLS; trees, the build caches and eviction; and histories of one path with concurrent writers. A power cut discards only unsynced appends,
so it does not test the seals that overwrite the zeros ahead of small blobs.

## Tenth check

This check combines the features of version 5 with each other, and with procedures and faults. A model that wrote none of them wrote it. It ran on builds from `d9c44d8c` to `b5049739`,
as 3 to 12 processes on six shared cores, with their data on tmpfs. Its scripts are not in the repository. Partitions dropped packets in the kernel. Power cuts, delays, clock jumps and
stalled syncs came from the fault injector. All runs used `--reclaim-delay 0s` and `--epoch-interval 1s`.

The clients use the native API, the CLI, S3 multipart uploads, chunked registry pushes, trees, the Remote Execution API, Nx and Turborepo. They record the path, value, start, end and outcome
of each operation. A read must return the value of a write that was not refused, and that no later write or read had replaced before the read began. A write with an unknown outcome may apply at any later time.
A path may vanish only once retention allows it, and never while the build cache keeps it. A run ends with a read of every path, which must succeed, and most with `fsck --verify`.

### Can the tenth check fail?

Each run also plants seven wrong records in its own history, such as a lost file, a stale read and a refused write that applied, and fails if the checker misses one.

| Defect in the build | Result |
|---|---|
| Reported blobs are kept for a tenth of their time. | 60 violations in 15 s of faults |
| A reader's lease does not hold its tree. | The mount of an evicted tree fails. |
| A tree's save does not notice hosts that have just failed, which was P1's documented exception at the start. | 3 of 3 saves and copies were acknowledged with content on one live host. |
| Blob files and segments are not synced. | **Missed at first**, because of a [defect of the injector](bugs/injected-power-cut-kept-unsynced-blobs.md). Now either omission loses files at the first power cuts. |

### Results of the tenth check

No run showed a loss or a wrong answer, apart from that exception of P1, which has since been closed. The runs recorded about 725,000 operations and 1,370 faults and restarts. About a third
of those operations are the items of batches, listings and recursive deletes. The last pass, on `b5049739`, had 20 runs with 113,489 operations and 194 faults, and all passed.

| Promise | Scenario |
|---|---|
| P1 to P5 through every front end | 3 to 10 hosts, with zones, distant sites or `--disk`. Up to two faults overlap, and three in one run on 10 hosts, while shards split. Later runs audit every 4 s. Some paths have concurrent writers, and three clients race to create each of a series of trees. |
| A tree is one whole version, and keeps its files | Saves race the delete of their base, and the reclamation of the same version. One run saves 44 versions of 12,000 files. |
| Trees under retention, a trash and a quota can be backed up and restored | Backups run during faults. Each restored path must have a value that a read during the backup could have returned. Restores meet a power cut, and one races the reclamation of its trees. |
| A reported blob stays for its time | Builds use a cache that is too small for them, beside other writers, a quota and clock jumps. They read each reported blob 1 s before that time ends. |
| Eviction removes only the excess, into the trash | Files and trees in a striped directory, during faults. All evicted paths are restored and read. |
| The upgrade from `e0dbde8` can be rolled back and finalized | 5 and 9 hosts: upgrade, rollback, upgrade, and a finalization beside a power cut while shards split. Clients try trees and the build cache before and after it. |
| P6 for coded uploads | Up to three of 11 or 12 hosts lose power during the body, and all after the acknowledgement. The files are read while two hosts or a zone stay absent, or one host after three had failed. |
| An open multipart upload is never lost | Each request goes to a random node. Parts repeat those of objects that are deleted and reclaimed meanwhile. Sizes, ETags and checksums are compared. |
| A mount keeps its version | Its tree is deleted, overwritten or evicted; a host is drained and removed; the mount is suspended past its lease. |
| A maintenance and a second failure lose nothing | One of four zones, or of three sites, is away, and another host is destroyed. |
| Content survives the loss of a site just after another's return | A long outage, a second short one, and also survivors that are full |
| One old, emptied or corrupted disk loses nothing | The cluster grows from 7 to 8 hosts and shrinks again. |
| A full cluster reads, mounts, backs up and evicts | 4 and 8 hosts, with `--max-requests 16` and a power cut |
| After a forced recovery, `fsck` lists all that is lost, and trees can be saved again | Two to five of 6 to 9 hosts are destroyed, beside lagging survivors. |
| A large snapshot replaces a replica atomically | A lagging node loses power three times while it catches up, and two nodes are drained. In two runs, `e0dbde8` then opens those disks. |
| Idle shards survive a failure | About 100 shards on 5 hosts are idle for 45 s or more. One clock then jumps by 30 hours under a retention rule, and another host fails. |
| An abandoned write never undoes a later one | Ten kinds of write through a node that is paused, cut off or delayed |
| Quotas, `--since-read`, `--keep-last`, immutability and `find` apply to trees | Directed cases, with ten ways to read a tree |
| A token has the same prefixes on every front end, and a revocation ends it | 14 calls, on each node after a power cut |

### Findings of the tenth check

| Finding | State |
|---|---|
| The injected power cut discarded almost no unsynced bytes of blobs, so earlier power cuts on real processes tested little more than a kill of the blob store. | [Fixed](bugs/injected-power-cut-kept-unsynced-blobs.md) |
| `status` could report a splitting shard as unavailable. | [Fixed](bugs/status-forgot-a-leader-probe.md) |
| After a forced recovery, a node's cache can still serve a content that `fsck` lists as lost. One successful read therefore does not show that a file has survived. | The bytes are right. The manual already relies on `fsck`. |

Five failures were mistakes of the scripts. One killed three hosts in two zones instead of one zone, and one ignored that cached content. The others were a planted record on a deleted path, two
trees that differed in the mode of their root, and a kept blob that a rule was expected to delete. Until the last runs, the gRPC client also often failed to reconnect after a power cut of all nodes,
so earlier runs read fewer reported blobs.

### Not covered by the tenth check

Separate machines, real disks, TLS, OIDC and the default intervals; real build tools, whose protocols the scripts spoke instead; output directories in action results; image manifests; trees of
more than 12,120 entries; and files above 65 MiB. No run confirmed a merge of shards, or restored an old disk beside idle shards. The injected power cut spares directory changes. The checker tests necessary conditions for each path, and searches for no linearization.
