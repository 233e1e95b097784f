# `put` saved a growing file short

**Found by:** a model's independent test of the clients.

**Symptoms:** An append after the hashing gave exit status 0 and the old length.

**Cause:** The size was measured once, and the hash of that prefix stayed right.

**Fix:** The client compares the size again when it reads the last byte, for the hash and for the upload, so nothing is saved.

**Tests:** `TestPutNamesFileThatChanges`.
