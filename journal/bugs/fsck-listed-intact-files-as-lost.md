# `fsck` listed intact files as lost

**Found by** a model's independent test of the operator's commands.

**Symptom.** Files that were encoded while the checking node was paused appeared under `lost_entries`, whose advice is to delete them.

**Cause.** It probed the blobs of an entry that it had read earlier.

**Fix.** If a blob is absent, it reads the entry again, and repeats the probe if the list has changed.

**Test.** `TestBlobsThatAreUnlistedDuringTheCheckAreNotMissing`.
