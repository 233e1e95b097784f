# An S3 target's unanswered or cut response ended a run

- **Found by:** A model's independent test of backups, and its reading of the code.
- **Symptom:** One unanswered `GET` failed a restore. A cut response to a multipart completion failed a backup.
- **Cause:** The read timeout began after the headers, so the node ended the waiting upload first. minio-go does not
  repeat a request whose response is cut.
- **Fix:** The timeout covers the headers. An upload that timed out during a resumed read is repeated, and so is a copy
  after a cut response.
- **Tests:** `TestS3RequestsWithoutACompleteResponseAreRepeated`.
