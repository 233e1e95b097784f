# `disk remove` could not be repeated

**Found by** a model's independent test of the operator's procedures.

**Symptom.** The documented loop never ended for two disks, or after an interrupted attempt that had succeeded.

**Cause.** A removed disk was in no listing, and its node answered 404.

**Fix.** Nodes report their removed disks, `GET /v1/disks?removed=true` lists them, and the removal is idempotent. An unknown name is still
an error.

**Test.** `TestRemovalOfDisksCanBeRepeated` and `TestDiskWithACorruptInodeCanBeRemovedTwice`.
