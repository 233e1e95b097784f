# A clean stop dropped recorded reads

- **Found by:** A model's independent test of policies.
- **Symptom:** A file that was read just before SIGTERM expired before one age had passed.
- **Cause:** The node did not write its queue of deferred reads.
- **Fix:** A stop flushes the queue at its start, while a cluster that stops as a whole still has quorums, and after the
  last request.
- **Cost:** Without a quorum, a stop with queued reads takes up to 5 s longer.
- **Tests:** `TestGracefulStopRecordsDeferredReads`, `TestFlushWritesDeferredReads`.
