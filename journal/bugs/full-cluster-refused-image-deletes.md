# A full cluster refused the deletes of images

**Found by** a model's independent test of the [fix that keeps the reserve](duplicates-used-the-reserve.md), which had caused the first symptom.

**Symptom.** Once duplicates got 507, so did the `DELETE` of a manifest, and retention deleted no image. With one host of a full cluster down, deletes
of tags and manifests failed, and so did a `HEAD` that had to renew a manifest.

**Cause.** These requests save an intent or rewrite a link. Such a save was refused under a low reserve, or waited for a second replica.

**Fix.** They are *auxiliary* saves, which may use the reserve and need only readable content. That is an exception to safety rule 7, but they give a
client no new file. By the code, an S3 abort only replaces a link, and the other deletes save nothing.

**Rejected.** A tag's delete cannot skip the rewrite of its manifest, because a retention rule would then delete the image at once.

**Test.** `TestReadsAndDeletesContinueWithALowReserve`.
