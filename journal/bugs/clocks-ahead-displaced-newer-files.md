# Retention deleted the newest builds after clocks had run ahead

- **Found by:** A model's reading of the journal. Reproduced in process.
- **Symptom:** After the clocks were corrected, `--keep-last` kept what had been saved under the wrong time, and deleted
  every later build and tag. One leader's clock is enough. If most clocks had been wrong, the rule also stopped until their
  date.
- **Cause:** The future times outranked all others, and the next scan was scheduled by the wrong time.
- **Fix:** Whatever is dated more than a minute ahead of the quorum's time stays, and is not counted. A time that moves
  back cancels the schedule.
- **Cost:** One field in a query. Such files stay until their date and age have passed. While a majority of the clocks is
  ahead, files still expire early, as the manual says: no node can tell that from a long outage.
- **Tests:** `TestWritesUnderAClockThatRanAheadDisplaceNoLaterOnes`, `TestTagFromAClockThatRanAheadDisplacesNoLaterOne`,
  `TestFilesExpireOnTimeAfterAllClocksRanAhead`.
