# Rebalancing never ended

**Found by** a model's independent test of content storage, and one of the operator's procedures.

**Symptom.** Beside one large host, the small hosts copied the same blobs to each other every 30 s.

**Cause.** Only the source was compared with the cluster's mean. Any host with 2% free was a destination.

**Fix.** A blob moves only to a node that stays within the tolerance, even if its recorded free space is too high by a step.

**First attempt.** It still looped in 3 of the property test's 200 models. A zone with under 2% free does not count as a zone, so a blob
could leave it, which freed enough space for the blob to be moved back. Rebalancing now keeps the limits of the zones even then.

**Test.** `TestRebalancingMovesNothingBetweenEquallyFullHosts` and `TestRepairAndRebalancingEndForAnySizesAndZones`.
