# A site got a majority of a shard's voters

**Found by** seed 5009863 of the simulation, on 3c491b8d and on 66a2f3c7. It was the only such failure in the 8,000 seeds that have outages of a site. No release has sites.

**Symptom.** Three seconds after a site was declared dead, an index shard had four voters in one remaining site and two in the other. That site could then commit alone, so its
destruction could lose writes. The seed lost nothing.

**Cause.** Three hosts of the site were declared dead 0.4 s before the fourth. Meanwhile the target was five voters, so the shard removed its worst of six, which was on that suspect host. The
[rule against a site's majority](../zone-outage.md#the-voters) kept only dead voters. The shard then had three and two, and the rule does not apply once a site has a majority. Our first guess, that a move had left
such a majority before the outage, was wrong.

**Fix.** The rule keeps suspect voters too.

**Test.** `TestSuspectVoterStaysIfItsRemovalGivesASiteAMajority`, and the seed.

## What remains

**Open.** A model that read the fix named two more ways, and the balancer's planner showed both. In each, one host of the absent site is alive, so the target is five voters. No seed or cluster has shown them.

| Voters by site | Steps |
|---|---|
| 3, 2, 1, of which the last is alive and lags | It is removed, which leaves 3 and 2 until a voter there has caught up. |
| 3, 3, 0 | One is removed before the returned host is added. |

To refuse every removal that creates a majority would leave a cluster at 3, 3, 0 if its third site has only one host for good. The fix probably has to add the voter before it removes one, and keep a lagging one.
