# The pins of a killed push refused its repetition

**Found by:** a model's review of the code; reproduced by the test below.

**Symptom:** After a node died during a manifest push, the repeated push got 507 until the next sweep, although the image fitted.

**Cause:** The pins of both attempts counted in the quota.

**Fix:** A refused push aborts the old pushes of its manifest. If it found one, or had waited for an old one, it makes up to four attempts.
Each waits until the failed ones have removed their pins.
The first fix repeated only a push that had waited 5 s itself, and a model's test showed that concurrent repetitions still failed.

**Cost:** A refused push lists the cluster's intents. For other saves, the pins count until the repetition or the sweep, as those
of any push in progress do.

**Tests:** `abandoned_push_test.go`, `failed_push_test.go`

**Regression:** A repetition after any wait made 150 concurrent pushes beyond a quota take 44 s instead of 12 s, as a model's test found.
Even single attempts took 31 s, because they are serial. The pushes that wait on one node now share a refusal.
