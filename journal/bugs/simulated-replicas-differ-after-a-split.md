# The simulation reported replicas with different rows

**Found by** seeds 1107657 and 1109204, of 10,000 from 1100001, at cec2df7.

**Symptom.** "state machine safety: replicas have different rows", once in an index shard and once in a namespace shard. Each shard had split within the last 3 s,
after the faults had ended.

**Cause.** Only `state.OrderingTime` differed. `applyProposal` sets it before the commands run, so that the right half of a split inherits it. A replica that cannot
apply a merge, and waits for a snapshot, kept the time of that entry beside the position of the one before. No row differed.

**Fix.** An entry that is not applied leaves the ordering time as it was. It costs nothing. Omitting the field from the checksum also passed both seeds, but would have
hidden any real divergence of it.

**Wrong guess.** The split looked like the cause, but it only makes the earlier merge impossible to apply. Printing the state changed the schedule, and the seeds no
longer failed.

**Test.** `TestUnappliedMergeSetsNoOrderingTime`, and both seeds at the commit of the fix.
