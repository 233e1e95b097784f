# The sweep deleted the chunk of a SHA-512 upload

**Found by:** a model's review of the code; reproduced by the test below.

**Symptom:** An upload in one request with a digest other than SHA-256 was refused if a sweep ran during it.

**Cause:** It stored a chunk without a session, which the sweep takes for garbage.

**Fix:** It saves a session first, and deletes it after a failure too.

**Cost:** One more write for such an upload.

**Tests:** `TestSweepKeepsTheChunkOfASingleRequestUpload`
