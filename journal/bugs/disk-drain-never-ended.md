# A disk drain never ended in a small zone

**Found by** a model's independent test of the operator's procedures.

**Symptom.** A node's other disk was too small, and every other host of its zone had a fragment of the same files. `disk remove` stayed refused,
and no problem was reported.

**Cause.** The drain was planned like a rebalancing, which skips a blob without a destination within the limits of the zones.

**Fix.** A disk's drain may exceed the limit of a zone, as a node's drain does. The blob returns when its zone has space. Blobs that no other host
has taken after one pass move to `--data`.

That permission outlasted a `--cancel`, so the next drain filled `--data` at once. It now ends with its drain.

**Test.** `TestCanceledDrainDoesNotSendTheNextToTheDataDirectory`, `TestDiskDrainLeavesAZoneWithoutAnotherHost` and `TestDiskDrainUsesTheDataDirectoryIfNoHostCanTakeABlob`.
