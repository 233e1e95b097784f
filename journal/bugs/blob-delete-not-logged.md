# A blob delete had no audit line

**Found by:** a model's review of the code; reproduced by the test below.

**Symptom:** No log line named the token that had deleted a blob.

**Cause:** The volume logs only paths that users can name, and a lease is not one.

**Fix:** The registry logs the delete as `NAME@DIGEST`.

**Cost:** None.

**Tests:** `TestBlobDeleteIsLoggedWithItsToken`
