# The pins of a killed push refused its repetition

**Found by:** a model's review of the code; reproduced by the test below.

**Symptom:** After a node died during a manifest push, the repeated push got 507 until the next sweep, although the image fitted.

**Cause:** The pins of both attempts counted in the quota.

**Fix:** A push that has taken over another's reservation and is then refused aborts that push, and tries again.

**Cost:** Such a push lists the cluster's intents once. For other saves, the pins count until the repetition or the sweep, as those
of any push in progress do.

**Test:** `TestPinsOfAKilledPushDoNotRefuseItsRepetition`
