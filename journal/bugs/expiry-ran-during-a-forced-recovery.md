# Retention and the trash kept deleting during a forced recovery

**Found by** a model's reading of the code, and reproduced in process.

**Symptom.** Between `recover declare-lost` and `recover resume`, retention deleted files and the trash purged its entries.

**Cause.** Only the removal of refs, entries and blobs was suspended. A forced recovery can bring back a removed rule, or lose a
protection or the record of a read, and the operator had no time to correct that.

**Fix.** Every task that deletes by age gets its time from `Leader.ReadQuorumTime`, which returns zero while reclamation is suspended.

**Cost.** Nothing expires until `resume`, or on a restarted node until it has heard from control.

**Test.** `TestNothingExpiresBetweenAForcedRecoveryAndItsResume`.
