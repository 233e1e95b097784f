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
