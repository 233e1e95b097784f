# `status` counted a content twice in the repair queue

**Found by** `TestStatusCountsFinishedAndBlockedRepairs`, which failed in 2 to 3% of its runs after a change to the clocks.

**Symptom.** One lost content on a draining node showed as two queued repairs.

**Cause.** The drain's pass counted it, and so did the repair that a node's audit had requested. The test failed if a node's first audit ran after its blob was
deleted. A bisection blamed the change to the clocks, which presumably only moved the first saves against that audit.

**Fix.** A pass does not count the contents that a request counts when the pass starts.

**Limit.** A request that starts during a pass counts twice until either ends.

**Test.** `TestContentWithARequestAndADrainingHolderIsQueuedOnce`
