# oras skipped the delete of a damaged image

**Found by:** a model's test of [an earlier fix](skipped-push-leaves-layer-lost.md), which caused it.

**Symptom:** `oras manifest delete --force` of an image with a corrupt layer printed "Missing", exited with 0, and deleted nothing.

**Cause:** oras resolves the reference with a `HEAD`. A writer's `HEAD` of a damaged image gets 404, so that no push skips it.

**Fix:** oras skips layers only after a `HEAD` by digest. Its `HEAD` of a tag, recognized by the `User-Agent`, therefore checks only
the manifest's own bytes.

**Cost:** `oras manifest push` to a tag, which sends no layers, does not notice a lost one.

**Test:** `TestOrasDeletesADamagedImageByTag`

**Open:** A delete by digest still gets 404 (`TestOrasDeletesADamagedImageByDigest`, an expected failure). A capture of oras 1.2.3
showed that `push` and `manifest delete` send the same requests up to that answer, header for header. Each answer fails one of them:

| Answer | Delete | Push |
|---|---|---|
| 404 | Prints "Missing", and exits with 0 | Restores the layer |
| 200 | Works | Sends no layer: it fails with a tag, and reports success over the loss without one |
| Another error | Fails | Fails, so oras cannot restore the layer |

Disk format 3 answered 200, so its delete worked and its push did not. A second review found no further answer: oras-go uses one function
for both `HEAD` requests, and treats the same errors as absence. The 404 now has a `Warning` header, which oras prints.

**Rejected:** A `Bearer` challenge would make oras name the scope `delete`. It must precede authentication, and so apply to every `HEAD`
of oras, and it needs the registry's external URL, which a node behind a proxy does not know.
