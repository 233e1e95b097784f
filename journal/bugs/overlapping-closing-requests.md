# The closing request of a layer failed if it overlapped an earlier attempt

**Found by** a model's test on processes, which sent six closing `PUT`s of one upload through three nodes, up to 100 ms apart.

**Symptom.** 9 of 360 got 400 `DIGEST_INVALID` or 404 `BLOB_UPLOAD_UNKNOWN`, although each had the right bytes and the blob was stored. One left its
body in the prefix's uploads.

**Causes.**

- The first attempt to finish deletes the session and its chunks. Another, which had loaded the session before, then joined the remaining chunks.
- Requests without a session renew the blob's lease on the condition of its ref. The loser of two took the conflict for a deleted blob.

**Fix.** An attempt that fails loads the session again. If that has ended, it deletes what it has saved and answers as a repeat does. The repeat uses
the renewal of a `HEAD`, which accepts that of another request.

**Test.** `TestClosingRequestSucceedsIfAnOverlappingAttemptFinishesFirst` forces both orders.
