# A save whose client had disconnected let one node exceed a quota

**Found by** a model's reading of the quota's guard, and then by a model's independent test with a partition of 4 s.

**Symptom.** Two saves of 600 kB through one node both applied under a quota of 1 MB. That node was cut off from their shard's leader,
and the first client had given up.

**Cause.** The first save ended with an unknown outcome, so its bytes counted only until the next measurement. Its link was still in a
socket or a log, and applied after that.

**First attempt.** Such a save kept its reservation for another 1.5 s. That covered a failover, but no longer delay.

**Fix.** It keeps the reservation until the node has ordered a link command without an effect at the same path. The abandoned link is then either
before that in the log, or the leader refuses to propose it, as for any later write of the path. Nothing is recorded, so the key of the save
stays usable.

**Cost.** One log entry after each unknown outcome under a quota. If the node gets no answer from the shard for 2 minutes, it releases the bytes.

**Tests.** `TestAbandonedSaveHoldsItsQuotaUntilItCommits`, `TestDelayedLinkOfAnAbandonedSaveExceedsNoQuota`.
