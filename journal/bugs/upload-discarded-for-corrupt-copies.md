# The right bytes were discarded in favor of corrupt copies

**Found by** a model's independent test of the documented limits.

**Symptom.** A duplicate of silently damaged content was acknowledged, and was unreadable at once or after one crash. A restore over such damage healed nothing.

**Cause.** A probe checked a blob's row and length, and read no bytes. Repair trimmed a surplus on the same evidence.

**Fix.** When the client has the bytes, whether it sends them or only their hash, the hosts hash their blobs before they confirm them. Concurrent
saves share one reading. After 15 s, an upload seals its own bytes instead. A trim has the remaining blobs hashed, without that limit.

**Cost.** A duplicate now reads its content on every host that has a blob of it, and waits for that. Before, it needed no seek. A copy is unchanged.

A save by hash at first [linked after those 15 s](unfinished-verification-confirmed-content.md).

**Rejected.** Verifying only bodies would miss `put`, pushes and restores, which send the hash first. Sealing every duplicate would pile up copies of popular content.

**Tests.** `TestDuplicateUploadReplacesCorruptReplicas`, `TestSaveByHashRequestsTheBytesOfCorruptContent`, `TestUploadOutlastsASlowVerificationOfCorruptReplicas`.
