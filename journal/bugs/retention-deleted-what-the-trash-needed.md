# Retention deleted the manifests that trashed tags and indexes needed

**Found by:** a model's review of the code; reproduced by the test below.

**Symptom:** After `protect rm`, a rule deleted the children of a trashed index for good. The index could not be restored within its age.

**Cause:** The trash holds only what was deleted. A tag's manifest and an index's children were merely untagged, and had no trash when
their turn came. A shortened trash age had the same effect.

**Fix:** A rule keeps a manifest while a trash entry that names it outlasts the present trash age.

**Cost:** A pass that would delete a manifest lists the repository's trashed tags and manifests. It reads each such index through a
temporary link.

**Test:** `TestRetentionKeepsWhatTheTrashOfARemovedPolicyNeeds`

**Notes:** A client's `DELETE` without a trash stays final, as `trash purge` is. The restore then names the missing digest.

**Regression:** A model's test found that a full cluster refused that link, which stopped the rule
(`TestTrashedIndexDoesNotStopRetentionOnAFullCluster`). The link may now use the reserve.
