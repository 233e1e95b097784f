# `fsck` listed files on new hosts as lost, and saves as wrong ref counts

**Found by** a model's independent test of the operator's tools, on real processes.

**Symptom.** Hosts joined while `fsck` ran, and it listed 53 of 359 intact files under `lost_entries`, which the manual tells the operator to delete. Under plain saves, each run
also reported 26 to 148 `wrong_ref_counts`.

**Cause.** It asked only the nodes that had been members at its start. It compared entries and refs that two scans had read at different times.

**Fix.** Before each round of probes, it audits the members that have joined or returned. It reports a difference in a count only if five further reads of the entry,
its refs and the entry again all find the refs outside the two counts.

**Cost.** Three reads for each content that changes between the scans.

**Tests.** `TestBlobsOnNodesThatJoinDuringTheCheckAreNotLost`, `TestRefThatIsAddedDuringTheCheckIsNoWrongCount`.
