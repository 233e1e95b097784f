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
