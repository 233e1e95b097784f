# `status` omitted the requested repairs that waited for a slot

**Found by** a model's independent test of the operator's tools, on real processes.

**Symptom.** After a node had lost its blobs, the repair queue showed at most 74 while 1,469 contents awaited repair. The manual says to wait until it stops shrinking.

**Cause.** A request counted only once it had one of its node's 16 background slots.

**Fix.** It counts from the pass over the queue that finds it.

**Limit.** A request that arrives while a pass waits for slots counts from the next pass.

**Test.** `TestRepairQueueCountsRequestsThatWaitForASlot`.
