# The upload after a miss replaced a version that was not copied

**Found by:** a model's independent test of the fixes to writes.

**Symptoms:** A keyed batch copied a path and linked new content there. The link missed, and the `put` that followed replaced
another client's save.

**Cause:** Only the batch knew the copied ref, so the later request was unconditional.

**Fix:** The record of a miss keeps its request, and the upload inherits the copied ref from that. After a copy, a `try-link`, a
refused link and a damaged body record a miss too.

**Cost:** The record of each keyed miss grows by its request, without the attributes. A save that fails after a copy takes one
more log write.

**Tests:** `TestOutcomesOfInterleavedWrites`.

**Rejected:** Answering 503 for the copy, as for an unfinished delete, would make a client repeat the same miss.

**Another instance,** from a model's independent test of histories: after a failed copy, a link without its grant got 403 and no
record, so the `put` that followed was unconditional. A keyed save now gets its 424 or 503 before such a refusal. The same test covers it.
