# One write failed the later ones of `ApplyBatch`

**Found by:** a model's independent test of the clients.

**Symptoms:** A write of 5 MiB, or the writes of an unavailable shard, gave their error to writes that were never sent.

**Cause:** The first failed request ended the batch, and repeated writes stayed at the front of the queue.

**Fix:** An oversized write fails alone. Every write is sent once before any is repeated.

**Tests:** `TestFailedWritesDoNotFailTheRestOfABatch`.
