# Raft panicked at a handover to a follower (open)

**Found by** seed 1405380 of the simulation, at abe1e52. It replays.

**Symptom.** A node exits with "error scanning unapplied entries [287, 311): requested index is unavailable due to compaction". The stack is that of a follower's
`MsgTimeoutNow`: before it campaigns, Raft scans the entries that it regards as unapplied for membership changes.

**Cause.** By the code only: a replica that cannot apply a merge reports none of that batch to Raft as applied, although it has applied the entries before the merge.
`truncateLog` may remove those.

**Attempts.** None. A replica with `needsSnapshot` should probably ignore a handover, and keep its log.

**Test.** `make replay SEED=1405380`, at that commit. No Go test shows it.
