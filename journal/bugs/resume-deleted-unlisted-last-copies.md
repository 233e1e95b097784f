# After `recover resume`, nodes deleted the last copies of files that the index had forgotten

**Found by** a model's reading of the operator's procedures, and then by a test.

**Symptom.** A forced recovery left a path whose content had no index entry, or one with blobs that had moved since. Nodes still had intact replicas. `fsck` and the manual
told the operator to delete the path, and after `resume` the nodes deleted the replicas as unlisted.

**Cause.** A node took "no entry lists this blob" as proof that nothing needs it. That holds only if the index has lost no command.

**Fix.** Before it deletes an unlisted replica, a node looks up the entry. If that has refs and is unreadable, the replica is first the source of new, listed ones, as an
inherited one is. `fsck` asks all nodes for a replica before it calls content lost. The manual puts `resume` before the deletion of lost paths.

**Cost.** One batch of lookups and probes for each batch of unlisted blobs, which are rare.

**Wrong turn.** The first version skipped the store's `Delete` for an empty batch. That call also syncs the confirmations, and a test with a power cut then failed in one run of six.

**Tests.** `TestResumeKeepsTheUnlistedReplicaOfALink`.

**Open: fragments.** Unlisted fragments are still deleted: `TestResumeRestoresContentFromUnlistedFragments`. Their headers have the encoding's ID, scheme and index, but not
its stored size, which a read needs. A fix must collect the fragments from all nodes, and find that size among up to `DataCount` candidates. It was not attempted.
