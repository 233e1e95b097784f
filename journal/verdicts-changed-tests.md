# Verdicts: tests that changed since e20d869

These changes were reviewed by a model that had not written the changes. A *mutation* is a temporary defect in the product.
Where the evidence names no run, the verdict rests on reading the code. Changes that only follow a signature or add assertions are omitted.

| What changed | Verdict | Evidence |
|---|---|---|
| The `fsck` that process tests poll now queues repairs | **Weaker, restored** | With an audit that ignores missing blobs, the "old disk" faults passed. They now wait for the repair before `fsck`, and fail under that mutation. Without the audit's requests, `TestOldDiskIsReconciledInBothDirections` and two more package tests fail. The simulation polls a check that queues nothing. |
| `TestPlanReplicas` called `PlanRebalancing` instead of `PlanStep` | **Weaker, restored** | It now calls both, and fails if `PlanStep` ignores the evacuated node. |
| `shard/gap_test.go` was deleted with `FindGaps` | Stricter | `TestRecoveryKeepsTheRowsOfALostMerge` requires the rows that the old test expected to lose. `TestRecoveryNamesARangeWithoutACopy` and `TestRecoveryTakesEachRangeFromItsNewestCopy` replace `TestFindGaps`. |
| `shard/recovery_test.go` runs all rounds of a recovery | As strict | It expects the same counters, and now also that no range is abandoned. |
| `s3/complete_test.go`: an abort wins until the link, and an interrupted completion keeps its parts | Intended, as strict | The case "linked" covers the later abort. `TestCompletionInterruptedAfterItsLinkStaysSuccessful` covers the sweep. |
| `placement_test.go` | As strict | Only the type of the size changed. |
| `balance/plan_test.go`, `shared_host_test.go`: a swap replaces a removal or a wait | Intended, stricter | `TestMoveWithinAHostToleratesEveryCrash` checks the quorum after each step. `joint_test.go` covers both majorities. |
| `simulation/incidents.go`: `checkHistoryUnlessLost` | As strict | The incident is a round of its own, so the history is still checked before its loss. |
| 987d97b: the orphan test repeats an attempt that linked its file | As strict | Such an attempt has no orphan. The accepted one has the old checks, and the loop has a timeout. |
| c43ecf5, 44f3f36: the full disk also refuses overwrites | Stricter | The exit must name its error, and the old fault remains as "disk full except for overwrites". |
| `relay_test.go` omits link checks from its count of callers | Intended | Their bytes have a limit of their own, and count toward the old limit too. The number of their callers has none. |
| `TestStaleCoordinatorDoesNotCountOnALostNode` removes the node | As strict | It failed 3 of 3 runs without the check of the confirmers. |
| `TestSurvivorOfALateCommitRequestsARepair` isolates the survivor | As strict | Both cases failed 5 of 5 runs without the request. |
| `TestAwaitedVerificationStaysQueued` has more and smaller blobs | As strict | It failed 3 of 3 runs without the reset of the queue's timer. |
| Repeated revocations succeed, refusals stay, skipped checksums are verified, young manifests are not ranked, `get -r` replaces links, and restored times need no `admin` | Intended, as strict | Each test asserts the new result exactly. |
| Expected failures that became normal tests | As strict, except the next two | Each requires the absence of its old violation. The test of a failed save's blob failed 5 of 5 runs without its fix. |
| `TestIndexRestoreThatCannotRollBackIsNoRefusal` | Intended | The child stays stored, but the result is no longer a refusal, which promises that nothing changed. |
| `TestRefusalIsFinalUnlessItsCodeSaysOtherwise` | **The promise became weaker** | It requires what was the violation: the repeat of a refused save succeeds. The refusal now has the code `no_space_unrecorded`. |

## With six voters, coded uploads, stripes and trees

A model that had written none of these changes read them, up to the commit "Let concurrent tar saves survive an overload". It ran no simulation.

| What changed | Verdict | Evidence |
|---|---|---|
| `TestFaults` has four voters instead of three | **Weaker, partly restored** | Two quorums of four share two voters, so one old disk or twin makes no stale quorum. Under load, three voters kept only the empty disk. `TestThreeVoters` now has the old disks, the addresses and the twins too. The other faults, and the soak, no longer run with three. |
| `TestFiveVoters` has five hosts instead of six | As strict for the handshake | Its stale set is still a quorum. It has no host without a replica. |
| "Dead host under a pausing control leader" was deleted | As strict | Its subject was a successor in each pause. With five voters, a dead one and a paused one leave the quorum for that. `TestSilenceAccumulatesAcrossControlLeaders` keeps the dead host that is no voter. |
| `TestPartlyDeletedDirectoryDisplacesNoLaterOne` sets its rule before the deletes | **Weaker, restored** | The original order still deletes build 2, as the manual now says. It is again an expected failure, `TestDirectoryPartlyDeletedBeforeItsRuleDisplacesNoLaterOne`. The new order is checked more strictly than the old. |
| `erasure_test.go` lost the boundary of a page of the table | **Weaker, restored** | Pages moved to the download, whose tests had at most 160 blocks, for pages of 256. `TestCodedReadCrossesPagesOfItsTable` fails if the later pages are wrong. |
| `TestPullStormSpreadsOverPeers` lost the windows of 1 µs and 1 min at version 4 | **Weaker, restored** | Both versions pass all three windows, with at most 3.5 copies for a limit of 10. |
| The simulation's check of listed blobs skips placeholders | As strict | No blob ever has such an ID. A probe counts one as missing, and the durability of a save is judged by the disks. No check requires that a placeholder is listed only after a failed seal. |
| The simulation skips the sums of the refs in seeds with a forced recovery | A gap in a new check | Those seeds had no trees before, and only seeds with trees have the check. It also skips their rounds before the recovery, and so does the check of marks. |
| `hasLostRef` skips trashed trees; the retention client deletes files | As strict for files | A deleted file counts for its directory only while the directory has not been empty. A trashed tree is checked by its restore instead. |
| Mutations | None that existed before was removed | `tree-proof-of-node-accepted` was removed and returned. Three of encodings now also disable the new checks that would hide them. Eleven of trees have [not run on the present coordinator](tree-plan.md#mutations). |
| New mutations that no seed caught, and that were dropped | **One had no replacement, restored** | [A link after a refused encoding](inline-coding.md) also passed the coordinator's tests of coded uploads. `TestRefusedCodedUploadDoesNotRelyOnTheListedEncoding` fails 5 of 5 runs with it. The journal names package tests for the replacement of voters by promotion, and for three of trees. |
| `model/check-handshake` | Stricter | The old mutations still run for three and five voters. |
| Six package tests have one more node, and two have uneven zones | As strict | They keep a node without a replica, or three voters, and their assertions. The limit of `TestConcurrentReadsAndDeletesShareTheirCalls` is not checked for four voters. |
| `TestWorkOf*`, and the counts in the balancer's tests | Intended | The limits follow the fourth voter: a read may take 4.7 frames instead of 3.2, before the tolerance. `TestPlanAction` now covers version 4, and `TestPlanActionWithEvenVoters` version 5. |
| `DefersCoding`, or smaller content, in the tests of conversions | As strict | Without it, they would convert nothing. `TestFailedConversionOfDeletedContentIsForgotten` has 3 blocks instead of 8. |
| `TestReadMarksCorruptFragment`, `corruptFiles`, `TestDeferredAppendLeavesWithAnAppendOfAnotherShard`, `TestRetryAfterIsHonoredAndDoubles` | Stricter | Each keeps its old assertion, and has more cases. |
| `TestHotFileLargerThanCacheUsesOnlyAWindow`, `TestCodedRangeReadsOnlyItsFragments`, the split rate and the codes of hard disks | Intended | The first two keep their assertions for the new paths. The others assert the new values exactly. |
| The registry's tests moved; the front ends' tests use a gate; `TestTrees` is `TestRecursiveTransfers` | As strict | No assertion changed. |

## With offers, sites, eviction and deferred repairs

A model that wrote none of it read these changes, up to the commit "Explain an outlier among the measurements of HTTP/2 streams". No test was deleted, and none in `test/faults` got other limits, timing or seeds.

| What changed | Verdict | Evidence |
|---|---|---|
| The mutation `encoding-wrong-parity` follows the encoder, which computed each checksum once | The mutation is as strict. **The encoder was weaker, restored** | Seed 2 catches the mutation. The encoder had stopped [checking its headers](inline-coding.md#one-pass-over-a-stripe). |
| `checkFragmentMargin` skipped the loss of a zone in all seeds with sites | **Weaker, restored** | `checkSiteLoss` was to replace it, but runs only while a site is cut off. It now checks the sites. Only seeds that get their sites by an upgrade skip it. |
| Seeds with a repair delay of an hour never had sites | **A gap, closed** | That delay was taken as the mark of one incident, although a third of all seeds draw it. 48 seeds passed in which sites were forced, and mostly that delay. |
| `eviction.patch` | **Never applied, restored** | It was not embedded, so no delete was delayed and no queue was shorter than its range. All files in the directory are now embedded. |
| New incidents and clients shift the draws of all seeds | **Six marks were too rare, restored** | In 120 seeds, one disk hung, two failed and none was taken over. In 200, one relay skipped its parent, three slow nodes recovered and four uploads fell back. Those faults are now drawn more often, and the rarest mark of seeds 1 to 200 has 6. |
| The checks' call timeout grows with the delay between sites | As strict without sites | It is up to 65 s with them, for all calls of the checks and not only `fsck`. The 5 minutes for convergence are unchanged. |
| With sites, a read precedes the save by hash in `linkFreshContents` | A gap in a new check | The manual limits the promise for sites over 4 ms apart. The check also excuses nearer ones. |
| `replaceFiles` also deletes through nodes that do not know the rule; `corruptBlobBeforeDuplicate` draws more small contents | Stricter; as strict | Half of the latter's draws keep the old range. |
| The mutation `offer-confirms-a-blob-unread` was dropped | Replaced | `TestOfferHealsDamagedReplicas` fails with it. |
| `TestDirectoryPartlyDeletedBeforeItsRuleDisplacesNoLaterOne`, and the models of retention and usage | Stricter | The expected failure became exact assertions. None had a striped range that starts inside a directory, which [hid a bug](bugs/partly-deleted-directory-displaces-a-build.md). |
| `TestEachRelapseDoublesTheRecovery`: its last case has 10 more normal samples, and time passes | Intended, as strict | The window now starts at the recovery, which takes those 10. `TestRelapseOfDiskOrNetworkDoublesTheRecovery` checks both sides of it to the second. |
| The same test gives each starved sample the whole required excess | As strict | The count of samples then decides alone. `TestModerateLatenessGivesTheVerdictOnlyIfItLasts` covers the sum. |
| `TestLeaderSleepsDuringADeferralAndRepeatsALostAppend` waits 7 ticks instead of 3; the leader in `TestLateLeaderOfASlowClusterCausesFewChecks` gets 2 calls | Intended | Both follow the design, with the old slack and an exact count. A lost append is repeated later than before. |
| `TestBusiestIdleNodeIsIndependentOfClusterSize` starts its window a minute later | As strict | The limits are unchanged, and the window was always meant to follow the first audit. |
| `TestSaveDoesNotWaitForOneSlowBlobHost` has 100 KiB, and counts the delayed fsync later | As strict | A smaller body would not reach the slow host. `TestSaveContinuesAfterLostOffers` covers that size. |
| `TestBatchOfSmallDuplicatesWithTheMarginReadsNoBlob`, the staggered lookups, `TestNothingExpiresBetweenAForcedRecoveryAndItsResume`, the status page | Stricter | Each keeps its assertions or follows the new text, and has more cases. The first could not fail before. |
| `addContent` accepts a refusal during an eviction | As strict | The limit is unchanged. A refusal needs a full cache, and two other tests require that added content exists. |
| The limits of a tree's reads and requests | Intended, as strict | Each test exceeds the new limit by the same margin. |
| Every fifth save of a tree in the fault tests has no base | Intended | It adds the path of a restore, and answers no failure. The other saves keep their bases. |
| The survivor of `TestCheckIgnoresTheCachedEntriesOfAnAbandonedRange` | As strict | It is the same node wherever the old choice did not panic. |
| `TestSaveWaitsForAReplicaInASecondSite` delays each fsync by 3 s instead of 4, after it failed | The test was wrong. **It did not check its subject, restored** | Three fsyncs of 4 s exceed the seal's timeout, and 3 s still outlast all hedges. With either delay it passed without `RequiresTwoSites`, since no hedge reached the own site. With [the layout `abcaaa`](bugs/slow-fsync-test.md), it fails 5 of 5 runs without that. |

| New protocol | Mutations in the simulation | Without one |
|---|---|---|
| Offers, notices | Two each. Seed 3 catches those of notices. `offer-links-one-replica` now needs seed 324, and fails the new `TestOfferDoesNotRelyOnOneIntactReplica` in 6 of 10 runs. | The early removal of a notice is a mutation of the model, and fails `TestLateCommitListsThreeReplicasAndItsNoticeIsRemoved`. |
| Deferred repair | Three | Batched repairs of small replicas |
| Sites | Four, and later `detached-commit-beside-a-link-without-blobs`, which seed 35 catches | Partial sums, whose result must match the cell's checksum |
| Eviction, kept files | Nine, each caught within 43 seeds once `eviction.patch` applies | One limit for several rules under a quota. The simulated cache has no quota. |
| Responses on the caller's connection | None | The simulated network has no return path, though it reorders messages. `TestReplyTakesTheLastAcceptedPathFromVersion5` fails without the gate. |
| Shared entries, later repetitions | Two were added later: seed 18 catches `shared-entry-mixes-up-results`, and seed 21 `shared-entry-answered-early`. | The repetitions change only the timing. |
| Refusals of a router | `overload-sends-a-refused-command`, at seed 59 | A router that refuses a repeated attempt as if it had sent none. Two searches of a few minutes each on busy cores did not catch that mutation, and we dropped it. |
