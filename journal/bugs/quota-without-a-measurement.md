# A restarted node admitted a whole further quota

**Found by** a model's independent check of clients' requests against the promises. e20d869 has the bug too.

**Symptom.** Three hosts restarted, one of them 6 s early. Saves through that one alone brought a full prefix to twice its quota.

**Cause.** A first poll that had failed counted as a measurement of zero bytes.

**Fix.** Until a node has measured a prefix, a save that adds bytes to it waits for three polls, and then gets 503. The node repeats its
own measurement meanwhile, so it does not need the first namespace shard.

**Cost.** A node that starts, or a quota that is set, while a shard under the prefix is unavailable refuses such saves until that returns.

**A slow collector.** The same check found that 1,000 quotas take 0.7 of its 0.8 s. Beyond that, no usage would change, and no delete would free a
quota. A node now measures a prefix itself if a save waits for it and the collector has omitted it three times. It asks only for those prefixes.

**Tests.** `TestNodeThatStartsInAnOutageWaitsForAMeasurement`, `TestDeleteFreesAQuotaThatTheCollectorOmits`.
