# An ordinary election raised `shards_waiting`

**Found by** a model's independent test of the operator's commands.

**Symptom.** With one of three hosts down, `status` briefly advised `recover declare-lost`, although the other two were about to elect a leader.

**Cause.** Every silent voter of a shard without a leader counted as awaited.

**Fix.** A silent voter is awaited only if the others are no majority, or if a recovering replica names it.

**Test.** `TestElectionWithAQuorumAwaitsNoNode`.
