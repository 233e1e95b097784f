# A refused restore of a tag failed late

**Found by:** models' independent tests of the policies and of the connectors.

**Symptom:** A trashed tag whose manifest had left the trash stopped each `trash restore -r`, although the tag existed and was to
be skipped. A restore that got 409 or 507 left manifests stored.

**Cause:** The restore stored the manifest, and each child, before it looked at the tag or at the sum of their sizes.

**Fix:** It first checks the tag's absence and immutability and, for an index, the quota and the presence of all children.

If a concurrent save takes the quota after that check, the restore deletes the children that it has stored and that no other request has
written since. So it does after any other refusal, as for a lost layer. Their trashed versions stay until the whole restore has succeeded.

A repository that has become immutable since the delete cannot roll back, and a push can take the tag after the last manifest is stored.
A failure that leaves a manifest restored is therefore answered with `outcome_unknown`, which names it. `trash restore -r` reports that
and continues. A repeated restore completes the image, or is refused without a change.

**Cost:** The restore of an index reads its manifests twice. Concurrent restores of one manifest each rewrite it.

**Tests:** `TestRefusedTagRestoreStoresNoManifest`, `TestRestoreOfImmutableTagStoresNoManifest`,
`TestRestoreOfAnIndexBeyondTheQuotaStoresNoChild`, `trash_index_test.go`

**Rejected:** A reservation of the whole size would count twice the children that `trash restore -r` restores at the same time, and
so refuse restores that fit. An exemption of the later writes would let one node exceed a quota.

**Regression:** A model's test found that the rollback deleted a child whose push crane had just skipped. The first `HEAD` by a writer
now rewrites a manifest that came from the trash.
