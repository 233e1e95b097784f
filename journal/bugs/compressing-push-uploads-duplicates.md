# Pushes that compress as they send upload every copy

**Found by:** a model's independent test of earlier leads.

**Symptom:** Concurrent skopeo pushes from a `docker-archive` each uploaded the new layer. It was stored once.

**Cause:** Such a client names the digest only in the request that follows the bytes, and sends no `HEAD` for it.

**Fix:** None is possible in the server. The distribution API has no response that ends a `PATCH` early with success, and the
client must produce all bytes to learn the digest. The manual promised more than any registry can do, and now states the
exception.

**Test:** `TestConcurrentPushesWithoutAHeadUploadALayerOnce`, an expected failure
