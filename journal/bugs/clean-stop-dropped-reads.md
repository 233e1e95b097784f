# A clean stop dropped recorded reads

- **Found by:** A model's independent test of policies.
- **Symptom:** A file that was read just before SIGTERM expired before one age had passed.
- **Cause:** The node did not write its queue of deferred reads.
- **Fix:** A stop flushes the queue at its start, while a cluster that stops as a whole still has quorums, and after the
  last request.
- **Later:** [No read is deferred any more](cut-off-node-lost-a-read.md), so the flush is gone.
- **Tests:** `TestReadCountsAlthoughItsNodeStopsAfterIt`, `TestReadCountsAlthoughItsNodeCrashesAfterIt`.
