# A failed `declare-lost` made a later one lose writes

**Found by** a model's independent test of the operator's commands.

**Symptom.** `declare-lost C` failed, and C returned. A later `declare-lost B` forced every shard without asking C, which had the newest
writes.

**Cause.** The shard store had its own list of losses, which `resume` did not clear.

**Fix.** That list is gone. The command first checks, without any change, that the nodes it needs answer. Only then does it add to [the one
list](lost-nodes-kept-serving.md), from which no node returns.

**Test.** `TestRefusedRecoveryDoesNotAffectALaterOne`.
