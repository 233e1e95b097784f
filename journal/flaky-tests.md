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

## Four races in tests

One CI run failed, so we ran each of 833 unit tests at least 7 times, and the tests on real processes about ten times, on pairs of cores.
These tests had a race in their set-up. They keep their assertions.

| Test | Failures | Cause | Change |
|---|---|---|---|
| `TestSlowSavesNameTheStepAndThePausedPeer` | The CI run | The balancer moved the leader just before its pause. | It repeats the set-up if the term has changed. |
| `TestFileThatWaitsForAClaimDelaysNoOther` | One | By inference, an initial handover discarded the claim. | It takes the claim after the handovers. |
| `TestBulkDisks` | One; 2 of 60 later runs had its condition | A blob that was moving to an extent counted twice. We first suspected the new order of repairs. | It counts the holders. |
| `TestStalledRequestsDoNotStarveAnotherToken` | 2 of 56 | The save never reached the node's log. By inference, it took a pooled connection that the node had just evicted. | It uses a new connection. |

## The memory of a large file

`TestEmptyAndLargeFiles` allows each node 256 MiB of extra memory for a file of 320 MiB. It failed twice, with 257 and 262 MiB, and e20d869 reached 253. The node that
serves several readers keeps a window of the content cache behind each, and the collector adds as much headroom again. That is within the node's bound, and the default
cache alone has 256 MiB, so the test was wrong to count it. It now runs with a cache of 16 MiB and the same limit, which a buffered file still exceeds. In 24 runs, the
largest peak was 188 MiB. The guess that the cache was all of the peak was wrong: the rest is presumably the garbage of its evicted blocks. A second reader
noted that this no longer covered the default cache, so another case has that, with a file of 640 MiB and the cache's size added to the limit.

## The time of CI

With cold caches on a 2-core VM, the parts added up to 27 minutes, without the 2 that golangci-lint takes to install. They add up to
20 without debug information, with vet only in golangci-lint, and with 200 seeds instead of 300. Fewer seeds would disable the check that
each coverage mark is reached. The tests on real processes take 8 to 10 of those minutes, and are bound by CPU time.
