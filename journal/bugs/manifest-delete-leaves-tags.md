# A manifest's delete left tags when it raced with a push

**Found by:** a model's independent test of the documented caveats.

**Symptom:** Old tags survived an acknowledged delete in 31 of 40 rounds. Tags that were written after the delete stayed as hidden
links without an expiry.

**Cause:** A tag names a digest, so a new generation of the manifest revived the tags of the last. Nothing recorded a push's tag
writes.

**Fix:** Tags are written under an intent, whose resolution removes them if the generation is gone. A new generation first removes
the tags of its digest if such an intent exists. A push whose generation was replaced gets 503.

**Cost:** Two writes and two reads for each push with tags, and one listing for each new manifest.

**Tests:** `TestDeleteByDigestRemovesOldTagsDespiteANewPush`, `TestSweepRemovesTagThatACrashedPushWroteAfterTheDelete`

**Notes:** Naming the generation in the tag was rejected: a repeated push of an older, immutable tag would differ from it and be
refused.
