# Attempts of a keyed `try-link` got different results

**Found by** a model's independent check of recorded histories.

**Symptoms.** The repeat of an applied `try-link` got 404 once its content was reclaimed. Conversely, a repeat or a delayed attempt could
apply after a 404, and overwrite a later save.

**Cause.** The miss of a `try-link` never reached the namespace, which has the [key's result](keyed-write-outcomes.md).

**Fix.** It is recorded as the miss of a `link` is: it binds further saves by hash, but not the upload with the same key.

**Rejected.** A query for the result also takes a log write, and leaves the second symptom.

**Cost.** A keyed batch with misses waits for one more log write on each of their shards. `put -r` of 40,000 new small files took 1.68 s
instead of 1.10 s in a model's benchmark. The upload then
replaces the record, so no more rows remain.

**Test.** `TestRepeatedTryLinkKeepsItsResultAfterReclamation`.
