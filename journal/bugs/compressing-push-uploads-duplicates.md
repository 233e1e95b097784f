# Pushes that compress as they send upload every copy

**Found by:** a model's independent test of earlier leads.

**Symptom:** Concurrent skopeo pushes from a `docker-archive` each uploaded the new layer. It was stored once.

**Cause:** Such a client names the digest only in the request that follows the bytes, and sends no `HEAD` for it.

**Fix:** None is possible in the server:

1. Until its last byte, the upload of a duplicate is the same exchange as that of a layer which differs in that byte. The `POST` and
   the `PATCH` name no digest. A server that skipped the rest of one would lose the other, so it must receive both whole.
2. A delay does not help. The client hashes its output as it sends it, so it learns the digest only once the server has read the bytes.

The layer is stored once. The manual promised more than any registry can do, and now states the exception.

**Test:** `TestConcurrentPushesWithoutAHeadUploadALayerOnce`, an expected failure
