# oras skipped the delete of a damaged image

**Found by:** a model's test of [an earlier fix](skipped-push-leaves-layer-lost.md), which caused it.

**Symptom:** `oras manifest delete --force` of an image with a corrupt layer printed "Missing", exited with 0, and deleted nothing.

**Cause:** oras resolves the reference with a `HEAD`. A writer's `HEAD` of a damaged image gets 404, so that no push skips it.

**Fix:** oras skips layers only after a `HEAD` by digest. Its `HEAD` of a tag, recognized by the `User-Agent`, therefore checks only
the manifest's own bytes.

**Cost:** `oras manifest push` to a tag, which sends no layers, does not notice a lost one.

**Test:** `TestOrasDeletesADamagedImageByTag`

**Open:** A delete by digest starts with the same request as a push (`TestOrasDeletesADamagedImageByDigest`, an expected failure).
It still gets 404, because a push that reports success over a lost layer is worse.
