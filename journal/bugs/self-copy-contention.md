# Concurrent copies of a path onto itself got 503

**Found by:** a model's independent test of the fixes to writes.

**Symptoms:** With 8 clients on one path, 19% of the requests failed on a healthy cluster.

**Cause:** A regression. Such a copy had become conditional on the version that it read, and made 8 attempts without a delay.

**Fix:** It makes up to 48 attempts, with a random, growing delay.

**Cost:** On a path that never stops changing, the 503 takes about 10 s.

**Tests:** `TestCopyOntoItselfRetriesUnderContention`.
