# A file expired just after a read whose record had failed

- **Found by:** A model's review of retention. Reproduced in process.
- **Symptom:** A node was cut off between the lookup of an old file and the record of that read. It answered the read, and
  `--since-read` deleted the file seconds later.
- **Cause:** A failed record was only queued again, on the node that could not write it.
- **Fix:** A read that must wait for its record fails with `unavailable` if the record does.
- **Cost:** Such a read needs a write to its shard within 2 s. Clients repeat it, and the repeat needs no record if the
  first one has arrived meanwhile.
- **Test:** `TestReadOfAnOldFileFailsIfItsRecordDoes`.
