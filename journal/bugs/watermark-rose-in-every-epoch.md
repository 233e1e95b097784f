# The watermark of a large cluster rose in every epoch

**Found by** the runs on 400 hosts, which logged 150 timeouts of the watermark a minute, and twice `cleanup_failing` after a fill.

**Symptom.** A build that logged the collector's rounds ran on 96 hosts at the design peak. The watermark should lag by 12 to 18 epochs and rise once a minute. It rose every 10 s, to the previous
epoch. Each rise wrote to all 315 namespace shards, and then waited about 2 s for the 50 to 100 that had acquisitions that recent. It also fenced the saves whose evidence was older than one epoch, which
then had to renew it.

**Cause.** An unlisted blob could raise the watermark early, because such a blob "is rare". It is rare on one node. Among hundreds, some hedged seal leaves one in every epoch.

A node waits 5 s for the watermark. If each rise takes longer, and each pass has a new unlisted blob, every pass fails although it removes the blobs of the one before. After a minute that is
`cleanup_failing`. This fits the 400 hosts after their fill, but is an inference: the 96 hosts were fast enough.

**Wrong guess.** We had suspected the outbox, whose passes go in key order, and so could starve an old acquisition. No shard lagged for over 3 s at the peak.

**Fix.** With more than 16 namespace shards, a pending blob waits for the routine rise, and is removed after 2 to 3 minutes. A small cluster still removes it within 30 s.

**Test.** `TestBlobsOfFailedSavesDoNotAdvanceTheWatermarkOfALargeNamespace`.
