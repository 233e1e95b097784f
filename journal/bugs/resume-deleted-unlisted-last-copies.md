# After `recover resume`, nodes deleted the last copies of files that the index had forgotten

**Found by** a model's reading of the operator's procedures, and then by a test.

**Symptom.** A forced recovery left a path whose content had no index entry, or one with blobs that had moved since. Nodes still had intact blobs. `fsck` and the manual
told the operator to delete the path, and after `resume` the nodes deleted the blobs as unlisted.

**Cause.** A node took "no entry lists this blob" as proof that nothing needs it. That holds only if the index has lost no command.

**Fix.** Before it deletes an unlisted blob, a node looks up the entry. If that has refs and is unreadable, it asks all nodes for their blobs, and makes listed replicas from them.
A fragment's header has its encoding's ID, scheme and index. The stored size is known only up to the padding, so the node tries each of `DataCount` values, and the
hashes reject the wrong ones. Too few fragments stay for as long as the content has a ref. `fsck` makes the same search before it calls content lost, and the manual
puts `resume` before the deletion of lost paths.

**Cost.** One batch of lookups and probes for each batch of unlisted blobs, which are rare. Several holders may restore one content at once; the surplus copies are deleted.

**Wrong turn.** The first version skipped the store's `Delete` for an empty batch. That call also syncs the confirmations, and a test with a power cut then failed in one run of six.

**Tests.** `TestResumeKeepsTheUnlistedReplicaOfALink`, `TestResumeRestoresContentFromUnlistedFragments`, `TestTooFewUnlistedFragmentsStayUntilTheirPathIsDeleted`.
