# Splits made `status` report 0 tolerated failures

**Found by** the first run on 400 hosts, in nearly every sample of its fill.

**Symptom.** The report was false. On 24 processes, 5 of 44 samples during a fill had it. Each had a shard with five live voters, of which one to three had reported it.

**Cause.** A survey is not atomic. One report brought the descriptor of a new right half, and those of its other voters were from just before the split. In the same way, a
voter that had just been promoted appeared as absent or recovering, which also gave `shards_degraded`.

**Fix.** `status` asks the nodes of such shards again, up to three times within 150 ms. It skips that for more than 200 nodes, which only a restart causes.

**Rejected.** Counting a live voter without a report as ready would hide one that has lost its replica. A second survey meets the next split.

**Test.** `TestSplittingShardsAreNotReportedAsUnavailable`.

**Result.** With the fixes of this and the two bugs of placement, all 60 samples of the same fill were healthy, and none had 0.
