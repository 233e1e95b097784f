# A restore reported files whose bytes were still lost

- **Found by:** A model's independent test of the operator's procedures.
- **Symptom:** With a broken link to the index leader, a restore exited with 0, and a tenth of the lost files still read 500.
- **Cause:** An existing path gets its bytes back as a side effect of a save that ends with 412. That answer is the same if the index
  has not listed the new blobs, and the restore then compared only the attributes.
- **Fix:** The restore confirms the content of each existing path, by a save by hash or else by a read. It repeats the upload or
  reports the file.
- **Cost:** One more request for each existing path. Without `link`, or beyond a quota, that reads the file.
- **Rejected:** A 503 instead of that 412. The retry could get the result that is recorded for its idempotency key.
- **Test:** `TestRestoreConfirmsTheContentOfAnExistingPath`.
