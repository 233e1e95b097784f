# Repair and encoding retried a full SSD without end

**Found by** a model's independent test of content storage, and one of the operator's procedures.

**Symptom.** With a full `--data` and free hard disks on a few hosts, small files never got their code, and the fragments of a dead host
were never rebuilt. With more than eight such hosts, small saves got 507. A rebuild also never ended if all spare hosts were full.

**Cause.** A member's free space was the sum of all its disks. A rebuild always took the next node of the ring, and only the node that ran
the job saw the refusal.

**Fix.** A member also records the free space of `--data` and of its emptiest disk, and `Member.CanStore` is the one test for space. A job
names the target that failed, and the index leader replaces it. A rebuild without space falls back to a narrower scheme.

**First attempt.** A code needed 5/3 of a fragment free, to cover the rounding of its class. An independent test found content that then stayed on two
replicas, although its fragments fitted. If three replicas lack that margin too, the code is now tried first
(`TestEncodingNeedsOnlyTheSpaceOfItsFragments`).

**Second attempt.** The first code that might fit was then retried without end, although a later one fitted. After a refusal, the next code that fits the
exact size is now tried before three replicas (`TestEncodingFallsBackToACodeThatFitsTheExactSize`). A model's independent test with random sizes found that.
Content that had fallen back to three replicas stayed queued for such a code. It now waits for one that certainly fits
(`TestThreeReplicasAreFinalUnlessACodeCertainlyFits`).

**Test.** `TestEncodingAvoidsFullDataDirectories`, `TestSmallSavesFindTheLastFreeDataDirectories`, `TestRebuildReplacesATargetThatRefuses`,
`TestRebuildFallsBackToANarrowerCode` and the property test `TestRepairAndRebalancingEndForAnySizesAndZones`.
