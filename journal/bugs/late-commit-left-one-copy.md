# A late commit could leave one copy until the daily audit

**Found by** a model's review of [the design for restored disks](../late-commits.md).

**Symptom.** An entry listed a blob that a restore had removed, and nothing reported it.

**Cause.** A restored node fences late commits only up to about 16 epochs ahead of the cluster. Two hosts that seal while the rest is stopped get further ahead.

**Fix.** The other host of that save must then have been out of contact for 16 epochs, or it would have spread its epoch. So a host probes the
entry's blobs before it confirms a blob that was pending for 6 epochs, or across its start or a pause. That costs a lookup and a probe for each such blob.

**First attempt.** It requested a repair without the probe. `ok-to-stop` then refused while those requests were queued.

**Test.** `TestSurvivorOfALateCommitRequestsARepair`.
