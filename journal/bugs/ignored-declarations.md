# Writes ignored what the client had declared

**Found by** two models' independent tests, of the clients and of the core.

**Symptom.** These got 201: an upload whose hash trailer a proxy had dropped, a copy with a wrong size or hash, and a chunked
HTTP/1.0 upload, which saved an empty file.

**Cause.** net/http parses `Trailer` only for a chunked body, and takes an HTTP/1.0 body without a length for empty. A copy's
validation returned early.

**Fix.** The first gets 428, and the others 400. A put and then a copy of its path stays valid; the manual had been ambiguous.

**Cost.** None.

**Test.** `TestOutcomesOfInterleavedWrites`.
