# A restored image counted against the quota for each tag

**Found by:** a model's independent test of the policies.

**Symptom:** `trash restore -r` of an image of 100 kB with several tags exceeded an unused quota of 150 kB.

**Cause:** Each restore stored its own generation, and the pins of all of them counted. Pushes through different nodes did the
same.

**Fix:** A push or restore that finds the reservation of another waits for it.

**Cost:** After a node dies in a push, the next push of that manifest waits for 5 s.

**Tests:** `TestConcurrentRestoresCountAnImageOnceInTheQuota`
