# A wrong clock kept the lease of a tree for weeks

**Found by:** the simulation, in about one seed of 60: after all paths were deleted, one lease and its tree remained.

**Cause:** The expiry was the command's time plus the lifetime. That time is the latest that the voters' clocks allow, which is right for
the trash, where late is safe. With one clock ahead and no fresh report from the others, it was up to 1,000 hours ahead.

**Fix:** A lease expires by the epochs, which no wall clock affects.

**Tests:** The simulation's check that no row of a tree remains.
