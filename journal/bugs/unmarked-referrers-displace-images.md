# Superseded referrers without a mark displaced untagged images

**Found by:** the model that wrote [the first fix](keep-last-ranks-other-manifests.md), and a model's test of that fix.

**Symptom:** After an upgrade, `--untagged --keep-last 3` kept three superseded referrer indexes of oras, and deleted all untagged images.
The manifest of a referrer whose push died before its tag displaced an image too.

**Cause:** Disk format 3 and backups did not record that a manifest once had a `sha256-HEX` tag. A push recorded it only after the tag.

**Fix:** Every new manifest gets its mark with its commit, also in a push by digest, and backups carry it. A manifest without a mark
displaces nothing, and stays until N images are newer.

**Cost:** The untagged images of an earlier release stay until N later ones exist, however many they are. The test that found the bug also
expected the oldest of four such images to be deleted. It now stays.

**Tests:** `TestUnmarkedReferrerWithAnImageLayerDisplacesNoImage`, `TestInterruptedPushOfAReferrerDisplacesNoImage`,
`TestRestoredImageDisplacesOlderOnesOnlyWithItsMark`, `TestRestoreKeepsTheReferrerMarksOfUntaggedManifests`

**Failed attempt:** A classification by media types missed referrers with a tar layer, which have the bytes of an image. It now
applies only to manifests that have had no tag (`TestUnmarkedReferrersDisplaceNoImage`), and to cosign's signatures.
