# A forced recovery emptied ranges that a survivor had

**Found by** a model's independent test of the documented limits.

**Symptom.** A survivor had missed splits or a merge. After `declare-lost`, whole shards answered 404, and `fsck` was clean. After a single
split, the newer files of the left half were discarded instead.

**Cause.** A replica deleted rows as soon as it learned that their keys had moved. The recovery chose one log for each shard ID, although
the copies of different IDs overlap, and closed any remaining gap without rows.

**Fix.** Such rows stay in place as a remnant, with the unapplied end of the log, until every voter of their new shard has them. The
recovery divides the keys by their newest copy, shortens a forced shard where a newer copy begins, and makes new shards of remnants. Index
shards use the same code. Control instead takes the records that it lacks from the node's mirror. This replaces three special cases: split
parents, gaps, and the right half of an uncommitted split.

**Cost.** A moved replica's rows occupy its disk for as long as a voter of that shard is down. Each merge has one more command, because a
recovery can change a shard's right neighbor.

**Rejected.** Refusing the left half's snapshot until the right half is safe. The right half may need this node's vote, and its snapshot
overlaps the old replica.

**Wrong first version.** It required an answer only from the nodes of a forced range's first key, so an old parent could replace a half
whose replica was merely down. The new incident of the simulation also found that a single survivor could not complete a merge, so the
frozen shard stayed unreadable. A merge now commits with one voter (`TestOnlySurvivorCompletesAMerge`).

**Test.** `TestRecoveryKeepsTheRowsOfALostMerge`, `TestRecoveryTakesEachRangeFromItsNewestCopy`,
`TestRecoveryRequiresASilentNodeWithPartOfTheRange`, `TestRecoveryKeepsEveryRowOfASurvivor`, `TestRemnantRowsDoNotReappear`,
`TestRecoveryKeepsARevocationThatOnlyAMirrorHas`, and the mutations `forced-without-remnants` and `forced-parent-replaces-descendants`.
