# The simulation reports replicas with different rows (open)

**Found by** seeds 1107657 and 1109204, of 10,000 from 1100001, at cec2df7.

**Symptom.** "state machine safety: replicas have different rows", once in an index shard and once in a namespace shard. Each shard had split within the last 3 s,
after the faults had ended.

**Attempts.** None. It is not established whether the rows differ or the check is wrong.

**Test.** `make replay SEED=1107657`. No Go test shows it.
