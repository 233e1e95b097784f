# A copy got 424, and its delayed attempt applied

**Found by:** a model's independent test of the fixes to writes.

**Symptoms:** A keyed batch linked a path and copied it, and got 404 and 424. After the upload, a delayed attempt of the batch
overwrote a later save.

**Cause:** The 424 was not recorded, on the assumption that the predecessor's refusal is permanent. A miss is not.

**Fix:** The 424 of a save is recorded before it is sent.

**Cost:** One log write. The copy needs a new key afterwards.

**Tests:** `TestOutcomesOfInterleavedWrites`.

**Regression.** A model's independent test of histories lost a version with the Go client: a copy got a final error, the 424 of the
write of its source could not be recorded, and the client repeated that write alone. The failed predecessors of an unfinished
keyed write now get 503 too. `TestOutcomesOfInterleavedWrites` covers it.
