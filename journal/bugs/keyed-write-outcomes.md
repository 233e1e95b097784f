# Attempts of one keyed write got different results

**Found by** two models' independent tests, of the clients and of recorded histories.

**Symptom.** A move got 404, and its delayed attempt then overwrote a later save. A repeated copy returned the old hash with new
attributes. A repeated save by hash got 404 after reclamation. An expired key got 404 or 424, which claim that nothing applied.

**Cause.** A refusal before the link at most queried the key's result, and recorded none. The result lacked a copy's attributes.

**Fix.** The link command records the refusal, or returns the earlier result. The result keeps a copy's attributes and
`deduplicated`. A miss of a save by hash binds only further saves by hash, because the upload follows with the same key. A
truncated or damaged body is not recorded, since a retry must be able to succeed.

**Cost.** A keyed miss waits for one log write, so the Go client pays one more for each new file above 128 KiB.

**Test.** `TestOutcomesOfInterleavedWrites`. `TestRepeatedCopyGetsItsResultWithoutTheSource` had asserted that a 404 could become
a 201.
