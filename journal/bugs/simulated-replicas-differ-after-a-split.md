# The simulation reports replicas with different rows (open)

**Found by** seeds 1107657 and 1109204, of 10,000 from 1100001, at cec2df7.

**Symptom.** "state machine safety: replicas have different rows", once in an index shard and once in a namespace shard. Each shard had split within the last 3 s,
after the faults had ended.

**Cause.** Only `state.OrderingTime` differs: both seeds pass if `ComputeChecksum` omits it, and still fail after a neutral edit of the same line. By the code,
`applyProposal` sets it for a merge that then waits for a snapshot, as it does `LoggedEpoch`, which the checksum omits.

**Attempts.** No fix was tried. Printing the state changed the schedule, and the seeds no longer showed the failure.

**Test.** `make replay SEED=1107657`. No Go test shows it.
