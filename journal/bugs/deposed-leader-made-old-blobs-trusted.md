# A deposed index leader made a save trust old, unverified blobs

**Found by** a model's review of [the trust in new blobs](save-linked-to-unverified-replicas.md), and then by a test.

**Symptom.** A leader that was cut off told a save by hash to wait for a claim. Its successor listed replicas that had been corrupt before the save began. Their
verification timed out, and the save was acknowledged.

**Cause.** A save trusts the blobs that its first answer did not list, and a deposed leader may answer the query for a claim.

**Fix.** Only a linearizable answer counts as the first. A save that is about to wait for a claim or for another save's seal reads the entry first.

**Cost.** One batched read for each save that waits for another upload. A save whose first lookup found the entry no longer trusts blobs that were listed
during its first verification, so it may seal one more pair, as a save with a cached entry does.

**Rejected.** The leader's term in each answer would spare the read, but adds a field to every stored entry.

**Test.** `TestMissOnDeposedIndexLeaderMakesNoUnverifiedBlobTrusted`.
