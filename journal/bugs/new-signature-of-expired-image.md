# Retention deleted the new signature of a returning image

**Found by:** models' independent tests of the policies and of the connectors.

**Symptom:** A signature that was copied back before its image was deleted by the next pass.

**Cause:** An `--untagged` rule ignored the age of a tag whose subject it had deleted within 24 hours.

**Fix:** Such a tag stays until it and its manifest have reached the age. The record of the deleted subject lasts that much
longer.

**Cost:** A recent signature outlives its image by up to the age.

**Tests:** `TestSignatureOfAnExpiredImageStaysForTheAge`
