# `node remove` released a node that had the last copies of its former ID

**Found by** a model's reading of the operator's procedures, and then by a test.

**Symptom.** A node started with an empty `--data` and its old disks, and was drained. Its removal succeeded within the 3 minutes before it replaces those blobs.
Files whose other replica was gone were lost with it.

**Cause.** The removal asked only whether the index lists the node. It lists inherited blobs under the former ID.

**Fix.** The command, and the last step of a removal, also ask the node whether it has an intact adopted blob that is unresolved. If it does not answer and is not
dead, they wait while the index lists any dead or removed node.

**First version.** It missed the blobs that a [forced recovery has unlisted](resume-deleted-unlisted-last-copies.md). A model's independent test on real processes drained
and removed their node before `resume`, and lost 18 of 250 files. The node now also refuses while it has an intact blob of unreadable content that has refs or, until `resume`, may get one.

**Cost.** One call. Such a node can be removed from 3 minutes after its start, and not between `declare-lost` and `resume`.

A dead node cannot be asked, and needed [a further fix](dead-node-was-removed-with-last-copies.md).

**Tests.** `TestRemovalWaitsForTheReplacementOfInheritedBlobs`, `TestRemovalIsRefusedWhileTheHolderOfInheritedBlobsRestarts`,
`TestRemovalWaitsForTheReplacementOfUnlistedReplicas`.
