# A forced recovery through a restarted node discarded the rows of a newer member

**Found by** a model's reading of the code, and then reproduced in a test.

**Symptom.** A host was down while a new one took over its voters. Two others were lost, and the first was started and at once ran
`declare-lost`. The command succeeded, and every file saved during its downtime answered 404, although the new host had the rows.

**Cause.** The coordinator took the members from its own, stale mirror. It forced its old replicas, whose generation then superseded the newer ones.

**Fix.** Without control's quorum, the coordinator syncs its mirror with every address that it knows or learns, and not before it has run for 10 s,
in which unknown members call it. Each survivor then syncs from the coordinator, since any of them may restore control from its mirror.

**Cost.** Without control's quorum, the command takes 3 to 5 s longer, and up to 12 s after a start.

**Limit.** A member that no running node has heard of, and that is itself down, cannot be asked.

**Test.** `TestRecoveryThroughARestartedNodeKeepsTheRowsOfANewerMember`.
