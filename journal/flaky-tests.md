# Finding flaky tests

A test that had failed once in 160 runs was left as it was, and then failed in CI. To find the others, ten 2-core VMs ran the unit
tests in a loop, and ten more the process tests. At least 6 of 93 unit runs failed, and 1 of 23 process runs.

| Method | Result |
|---|---|
| One test with `-count` | Reproduces a known failure, but the rarest took hundreds of runs. |
| The whole suite in a loop | Found four unit tests and one process test. |
| Compiled test binaries in random order, about one for each core | Found seven more over the next builds. |

| Test | Cause | Fix |
|---|---|---|
| `TestFullNodeMovesBlobsAway` | Its fake disk ignored compression, so a node moved a whole batch. The first guess, a bias of the random placement, was wrong. | Incompressible files |
| `TestForcedRecoveryRepeatsAFailedRound` | While an old leader appended, each survivor left the shard to the other. | In the product |
| `TestContentSurvivesTwoPairsOfLostHosts` | The status read a new leader before it had measured its content. | In the product |
| The same test, in 1 of 960 later runs | The status reported the safe placeholder of a new leader: one queued content and, with two hosts dead, no tolerance. The test probably reads it at the instant of an election because `fsck` has waited for that. | It reads again 10 ms after a placeholder. |
| `TestFrontEndsShareOneBudget` | The order of simultaneous timeouts decided whether the budget filled. | The queue drains first. |
| `TestLastDeleteRacesNewLink` | On a busy machine, a reclaim took longer than the largest delay tried. | More races |
| `TestControlShardElectsLeaderWithVoterThatMirrorsHaveMissed` | Its filter also dropped pings. | They pass. |
| `TestRelaysCarryChangesInBothDirections` | It assumed that the control leader stays. | It finds the leader. |
| Five others | A new cluster still moves replicas and leaders when it is ready. | They wait for that to end. |

Afterwards 34 passes over the test binaries had no failure. That excludes only a rate above about 9%.
