# A `HEAD` did not renew an empty blob

**Found by:** a model's independent test of the connectors.

**Symptom:** The manifest push that followed got 400.

**Cause:** The renewal recognized a tombstone by the empty fingerprint, and took a failed precondition for success.

**Fix:** It is conditional on the ref of the lease, and reads again after a conflict. A `HEAD` that loses to a delete gets 404.

**Cost:** None.

**Tests:** `TestHeadRenewsAnEmptyBlob`, `TestHeadMissesABlobThatIsDeletedBeforeItsRenewal`
