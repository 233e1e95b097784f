# Verdicts on suspicions about shards and recovery

| Suspicion | Verdict | Evidence |
|---|---|---|
| `declare-lost` through a restarted node discards a newer member's rows. | [Real, and fixed](bugs/recovery-missed-a-newer-member.md) | The test lost every file that was saved during the node's downtime. |
| Small log budgets repeat snapshots. | [Real, and fixed](bugs/raft-logs-exceeded-memory.md) | During one transfer at index 207, the leader truncated its log to 394. |
| A drain within a host does not end while one of three hosts is dead. | [Real, and fixed](bugs/two-voters-on-one-host.md) | The removal that preceded the promotion would have ended the quorum, so the planner waited. |
| Seed 603248 at 81bfc0c: "no quorum was destroyed". | The same bug | Its learner and the removed voter were both on host-8, which left two voters. One of those had been killed, and its disk was then emptied. |
| Seed 501154 at 8e037e2: "not known to be alive". | Fixed by [7539303](bugs/waiting-replica-named-no-host.md) | It fails there, with a status that advises no `declare-lost`. With only that commit's change applied, the status advises it and the seed passes. |
| Killing leaders never made one voter lead ("no expected leader was elected"). | The test's assumption is wrong. | Among equal logs, a failover prefers the highest replica ID. In each of 6 clusters, 30 kills elected the two higher IDs 15 times each, and the lowest never. A test must hand over instead. |
| The fix of refs after a forced recovery is unconfirmed on real processes. | Confirmed | Six processes lost an index shard, and a restore stored the bytes without refs. After `recover resume`, all 40 files outlasted `--reclaim-delay`. The other order was [a bug](bugs/restored-content-had-no-ref.md). |
| Seed 4547 has no directed test. | It has one. | `TestForcedRecoveryAsksAVoterThatALaggingSurvivorLacks` |
| About ten tests wait out handovers. | Now covered | They count work that a handover repeats. `TestHandoversFailNoRequest` hands over every shard every 30 ms, while three nodes save the same new contents, overwrite and read. |
| A `declare-lost` of a paused node once took 259 s. | Not reproduced | That run kept no log. Ten runs on real processes, with the paused node as the first endpoint, took 2 to 8 s. The command calls only nodes that have answered within 5 s, so its 2-minute timeouts need a second failure. |
| The boot ID check covers blobs, and not voters. | [Real, and fixed](bugs/rebooted-machine-got-two-voters.md) | A drain gave both containers of a rebooted machine a voter of the namespace shard. |
| A leader that has not heard of a `declare-lost` counts the lost node's copy when it trims or encodes. | No further loss | A repair first probes every listed blob, and the response of any informed holder carries the losses: `TestRepairCountsNoCopyThatAHolderKnowsToBeLost`. If none answers, or the declaration comes after the probes, the lost node has just confirmed its copy, so the result is that of a repair before the loss. Repair then covers late listings on removed nodes. |
| `fsck`'s `missing_blobs` start no repair. | [Real, and fixed](bugs/fsck-started-no-repair.md) | The next run, a minute later, had the same findings. |
| A lost lease keeps `content_lost` set after a complete restore. | The status is true. | No backup has a blob without a manifest, so its repository still lists lost bytes, for at most 24 hours. `fsck` names the repository and digest, and a `DELETE` of the blob clears it: `TestDeleteRemovesTheLeaseOfALostBlob`. |
| Continuous drain changes suppress merges. | Only a delay | A merge needs a minute under one leader. With another node drained every 10 s, four empty shards remained for 400 s, and were one a minute after the last change. No request waits for a merge. |
| A member that took part in a mistaken `declare-lost` must be emptied. | [Inherent](bugs/conflicting-recovery-evicted-the-cluster.md) | Its shards are a fork. Its own log now names the remedy. |
| A swap of voters is unsafe with an old disk, a snapshot, a merge or a forced recovery. | Refuted | `joint_recovery_test.go` covers those, with each set of two or three lost nodes at each step. A report names the joint descriptor before anything can commit without the old voters, since the append of the second change carries the commit of the first. |
| `TestNodeIDSurvivesAPowerCutBeforeTheJoin` cannot fail. | It can. | It fails if the ID is not stored at the first start. It passes if only that write lacks its fsync, rightly: the fsync of the incarnation covers the same log before the node serves. |
| `node remove` completes before the node has replaced its inherited blobs. | [Real, and fixed](bugs/removal-released-inherited-blobs.md) | The test's files were unreadable after the removal. |
| `disk remove` does the same. | Refuted by reading | `checkDiskIsEmpty` counts the disk's catalog rows, which include adopted blobs, and refuses an online disk whose scan has not ended. |
| After `resume`, nodes delete intact blobs of a linked content. | [Real, and fixed](bugs/resume-deleted-unlisted-last-copies.md) | `fsck` listed all 12 files as lost, although a node had a replica of each. |
| The remedy for one lost trashed version removes the intact ones. | Real; the manual was wrong. | `trash purge` removes all versions of a path. By reading, `resume` needs no purge: it gives a trashed link its ref like any other. Only `content_lost` stays until the version expires. The manual now says to leave it. |
| `node remove` does not check a dead node for last copies. | [Real, and fixed](bugs/dead-node-was-removed-with-last-copies.md) | Three tests removed the only holder of a file, or a node that could be. |
| A new container that registers first after a reboot splits its machine's host. | [Real, and fixed](bugs/new-container-shared-a-quorum.md) for writes | In a test, that machine alone acknowledged a save. Two voters can still meet there until the old container has started. |
