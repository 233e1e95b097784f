# `fsck` told the operator to delete files that a new node still had

**Found by** a model's independent test of the operator's procedures.

**Symptom.** Two of three hosts lost `--data` and kept their `--disk`. For 3 minutes after the forced recovery, `fsck` listed 8 to 10 of 18 files under
`lost_entries`, with the advice to delete them. They then became readable.

**Cause.** The index lists those blobs under the former node IDs, until the new nodes have passed the fence of late commits and replaced them. `fsck` asked only
the listed nodes.

**Fix.** It asks every node for the blobs of an unreadable content. If they suffice, the content is `under_replicated`, and the example says that it awaits its adoption.

**Cost.** One call to each node for each page of entries that has an unreadable one.

**Rejected.** A sentence in the manual about the wait. The adoption of a large disk takes longer than any stated time.

**Test.** `TestContentThatAwaitsItsAdoptionIsNotLost`
