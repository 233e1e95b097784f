# Concurrent signers stored refused manifests

**Found by:** a model's independent test of the connectors.

**Symptom:** Under an immutable prefix, a signer got 409 with its manifest stored permanently. Identical pushes got 409 too.

**Cause:** A push did not wait for the claim on a tag that existed, although a signature tag can still move.

**Fix:** It waits for the claim on a signature tag.

**Cost:** The signers of one image take turns.

**Tests:** `TestConcurrentSignersOfAnImmutableImageStoreOneManifest`
