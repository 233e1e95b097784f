# A shard beside a dead site kept five voters

**Found by** `TestNoSiteGetsAMajorityOfVotersWhileAnotherIsDead`, which failed under the race detector, and then in 14 of 100 runs without it. No release has the bug.

**Symptom.** With sites of 4, 2 and 5 hosts and the last one dead, a shard stayed at 2, 2 and 1 voters instead of 3, 2 and 1. No site had a majority, so no write was at risk.

**Cause.** By the code, five voters are the target while only one host of the absent site is not yet dead. The target is then six again. The [rule against a site's majority](../zone-outage.md#the-voters)
assumed that each new voter displaces the dead one, and so refused the sixth.

**Fix.** Below the target, a candidate is also eligible if no site has a majority with it. The test then passed 100 of 100 runs.

**Test.** `TestShardBesideADeadSiteGrowsToSixVotersWithoutASiteMajority`.
