# One slow round trip weakened the check for abandoned writes

**Found by:** a model's reading of the fixes to writes, and reproduced only in a Go test.

**Symptoms:** A command whose second return took 2 s ignored the writes of the next 4 s. No undone write was observed.

**Cause:** The tolerance that prevents starvation was twice the last round trip.

**Fix:** It starts at no more than 20 ms, and each further return quadruples that limit.

**Cost:** More returns on a busy path if the round trip exceeds 10 ms.

**Tests:** `TestOnlyRepeatedSlowRoundTripsCauseALongTolerance`.
