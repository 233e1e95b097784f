# Superseded referrers without a mark displaced untagged images

**Found by:** the model that wrote [the first fix](keep-last-ranks-other-manifests.md), and a model's test of that fix.

**Symptom:** After an upgrade, `--untagged --keep-last 3` kept three superseded referrer indexes of oras, and deleted all untagged images.

**Cause:** Disk format 3 and backups do not record that a manifest once had a `sha256-HEX` tag. Retention recognized only cosign's layers.

**Fix:** An unmarked manifest is ambiguous if it has only text, JSON or XML layers, lists only referrers, is empty, or is lost. It
displaces no image, and stays if it is among the newest N of all.

**Cost:** Up to 2N untagged manifests stay.

**Test:** `TestUnmarkedReferrersDisplaceNoImage`

**Open:** An unmarked referrer with a tar or binary layer has the same bytes as an image, and can still displace one
(`TestUnmarkedReferrerWithAnImageLayerDisplacesNoImage`, an expected failure). Likewise, an ambiguous referrer can displace an ambiguous
artifact. Only keeping every unmarked manifest would prevent both, and the rule would then never delete an image of an earlier release.
