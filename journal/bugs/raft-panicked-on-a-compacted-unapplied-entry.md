# Raft panicked when a replica that needs a snapshot campaigned

**Found by** seed 1405380 of the simulation, at abe1e52, during a handover. Any campaign does it.

**Symptom.** A node exits with "error scanning unapplied entries [287, 311): requested index is unavailable due to compaction". Before it campaigns, Raft scans the
entries that it regards as unapplied for membership changes.

**Cause.** A replica that could not apply a merge reported none of that batch to Raft as applied, although it had applied the entries before the merge.
A checkpoint then truncated those.

**Attempts.**

1. Ignore the handover. Not built: an election timeout reaches the same scan.
2. Truncate nothing while the replica needs a snapshot. That passed the first test. It still panicked when the batch had a pruning of results before the merge, whose
   checkpoint truncates the log before the replica knows that it needs a snapshot.

**Fix.** `reportApplied` reports exactly the applied entries of each batch. Raft's applied index then equals the replica's, so no truncation passes it.

**Test.** `TestReplicaThatNeedsASnapshotCampaignsAfterACheckpoint`. Both of its cases panic without the fix.
