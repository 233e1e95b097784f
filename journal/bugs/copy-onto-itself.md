# A copy onto itself undid a concurrent write

**Found by** two models' independent tests, of recorded histories and of S3 clients.

**Symptom.** S3 clients change metadata with such a copy. In 33 of 40 races, an acknowledged save or delete was replaced by the
old content.

**Cause.** The copy read the source and then linked the target without a condition.

**Fix.** The link requires the ref that was read. A conflict is not recorded under the idempotency key, and the copy starts again.

**Cost.** A copy that loses eight races in a row gets 503.

The other places in the volume, the namespace and the native API that read a link and then write one:

| Place | Verdict |
|---|---|
| A batch's write of a copied source | [Had the same bug](move-deleted-another-version.md). |
| A copy or concatenation to another path | The write replaces nothing that was read. |
| The quota's credit for an overwritten file | [Had the same bug](quota-overwrites.md). |
| Expiry of a link, purge of the trash | Conditional on the ref. |
| Recording a read, marking a temporary link | The command reads the link again. |
| Aliases of concatenations, prefix markers | All writers store the same value. |

**Test.** `TestCopyOntoItselfKeepsAConcurrentWrite`, and the workload of the fault tests.
