# Moves left two voters in one zone

**Found by** the first run on 400 hosts in 25 zones, which reported `voters_misplaced` for up to 16 shards, for 12 minutes without any fault.

**Causes.** The run kept no descriptors, so the share of each is unknown. The planner had all four.

1. A move within a zone promoted the learner first, so that zone had a further voter until the removal. In three zones, that made 3 of 6
   or 2 of 4, and the loss of the zone would have taken the quorum.
2. The removal chose again, possibly under a new leader with other counts, and could take a voter of another zone.
3. It preferred any voter that lagged at that instant, which under load is often a healthy one.
4. A placement group of five in four zones could have two voters in each of two zones, and none in the fourth. Nothing ever moved those.

The correction after 2 and 3 was due within 153 s at that size.

**Fix.** With voters in several zones, a move within one uses joint consensus, as a move within a host does. A move waits 10 s for a lagging voter before it
removes that one. A group takes a further voter from a zone only when no zone has fewer.

**Cost.** Reads of the shard use ReadIndex for up to 5 s after such a move.

**Tests.** `TestNoStepOfAMoveCrowdsAZone` and `TestMoveWaitsForABrieflyLaggingVoter`.
