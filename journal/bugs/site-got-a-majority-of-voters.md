# A site got a majority of a shard's voters

**Open. Found by** seed 5009863 of the simulation, on 3c491b8d and on 66a2f3c7. It was the only such failure in the 8,000 seeds that have outages of a site. No release has sites.

**Symptom.** Three seconds after a site was declared dead, an index shard had four voters in one remaining site and two in the other. That site could then commit alone, so its
destruction could lose writes. The seed lost nothing.

**Suspected cause.** The shard was changing its voters when the site stopped. The [rule that keeps a dead voter](../zone-outage.md#the-voters) does not apply if a site already has a majority, as
it may have with five or seven voters. We have not confirmed that.

**Test.** `make replay SEED=5009863` on those commits.
