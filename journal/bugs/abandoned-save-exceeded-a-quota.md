# A save whose client had disconnected let one node exceed a quota

**Found by** a model's reading of the quota's guard, and reproduced only in process.

**Symptom.** Two saves of 60 bytes through one node both applied under a quota of 100, during a failover of their shard.

**Cause.** The first ended with an unknown outcome, so its bytes counted only until the next measurement. Its command committed after that.

**Fix.** Such a save keeps its reservation for another 1.5 s. A command that commits later still belongs to an outage of its shard, during which
a quota is [not exact](../../docs/internals/policies.md#quotas).

**Cost.** Near a quota, another save can wait that long.

**Test.** `TestAbandonedSaveHoldsItsQuotaUntilItCommits`.
