# A refused blob delete ended the lease

**Found by:** a model's independent test of the documented caveats.

**Symptom:** After a 405, the blob disappeared with its manifest, in 38 of 65 refusals.

**Cause:** The tombstone was written before the last check for a concurrent push.

**Fix:** The delete marks the lease, checks the pins, and writes the tombstone last, on the condition of the marked version. A
push removes the mark.

**Cost:** One more write for each blob delete, for which the hosts of the blob must answer.

**Tests:** `TestRefusedBlobDeleteKeepsTheLease`
