# A restore skipped layers whose index entries were abandoned

**Found by** a model's independent test of the operator's commands.

**Symptom.** After `declare-lost --abandon-lost-ranges`, `backup restore` succeeded. After `recover resume`, some layers answered 500.

**Cause.** A writer's `HEAD` probed the blobs of the node's cached entry, which the index no longer had. Only saves bypassed that cache after a recovery.

**Fix.** A node clears the cache whenever it learns of a loss.

**Test.** `TestCheckIgnoresTheCachedEntriesOfAnAbandonedRange`.
