# A restarted node admitted a whole further quota

**Found by** a model's independent check of clients' requests against the promises. e20d869 has the bug too.

**Symptom.** Three hosts restarted, one of them 6 s early. Saves through that one alone brought a full prefix to twice its quota.

**Cause.** A first poll that had failed counted as a measurement of zero bytes.

**Fix.** Until a node has measured a prefix, a save that adds bytes to it waits for three polls, and then gets 503. The node repeats its
own measurement meanwhile, so it does not need the first namespace shard.

**Cost.** A node that starts, or a quota that is set, while a shard under the prefix is unavailable refuses such saves until that returns.

**Test.** `TestNodeThatStartsInAnOutageWaitsForAMeasurement`.
