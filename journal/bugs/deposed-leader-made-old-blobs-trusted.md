# A deposed index leader made a save trust old, unverified blobs

**Found by** a model's review of [the trust in new blobs](save-linked-to-unverified-replicas.md), and then by a test.

**Symptom.** A leader that was cut off told a save by hash to wait for a claim. Its successor listed replicas that had been corrupt before the save began. Their
verification timed out, and the save was acknowledged.

**Cause.** A save trusts the blobs that its first answer did not list, and a deposed leader may answer the query for a claim.

**Fix.** Only a linearizable answer counts as the first. A save that is about to wait for a claim or for another save's seal reads the entry first.

**Regression.** A save whose lookup found the entry had no linearizable answer until its first verification had timed out. In a model's independent test with replicas that took 85 s to
hash, overlapping saves then sealed further copies, and 1 or 2 of 12 got 503. For content of 1 MiB or more, the read now follows that lookup
(`TestSaveTrustsReplicasThatAreListedDuringItsFirstVerification`).

**Cost.** One batched read for each save that waits for another upload, and for each large duplicate whose entry is not cached. A small duplicate does not trust blobs that were
listed during its first verification, so it may seal one more pair, as a save with a cached entry does.

**Rejected.** The leader's term in each answer would spare the read, but adds a field to every stored entry.

**Test.** `TestMissOnDeposedIndexLeaderMakesNoUnverifiedBlobTrusted`.
