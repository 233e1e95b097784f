# A refused restore of a tag failed late

**Found by:** models' independent tests of the policies and of the connectors.

**Symptom:** A trashed tag whose manifest had left the trash stopped each `trash restore -r`, although the tag existed and was to
be skipped. A restore that got 409 or 507 left manifests stored.

**Cause:** The restore stored the manifest, and each child, before it looked at the tag or at the sum of their sizes.

**Fix:** It first checks the tag's absence and immutability and, for an index, the quota and the presence of all children.

**Cost:** The restore of an index reads its manifests twice. A concurrent save that takes the quota after the check can still
leave some children restored. That is open: `TestIndexRestoreThatLosesItsQuotaToAPushStoresNoChild` is an expected failure.

**Tests:** `TestRefusedTagRestoreStoresNoManifest`, `TestRestoreOfImmutableTagStoresNoManifest`,
`TestRestoreOfAnIndexBeyondTheQuotaStoresNoChild`

**Notes:** A rollback was rejected, because an immutable repository cannot delete what it has stored.
