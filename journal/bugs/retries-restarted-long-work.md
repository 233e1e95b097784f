# Work that outlasted a proxy's timeout started again in each retry

**Found by** a model's review with nginx.

**Symptom.** With a read timeout of 2 s, all 30 closing `PUT`s of a layer of 4 GiB in two chunks got 504.

**Cause.** The proxy's disconnect canceled the concatenation. A search for work that grows with the input found four more cases.

| Case | Fix | Test |
|---|---|---|
| Concatenation, for the registry and S3 | The holder of the claim ignores its cancellation. Waiters do not, so retries do not accumulate. | `TestRetriesWithTimeoutFinishAConcatenation` |
| The body of a closing `PUT` became a chunk of the session, so a retry got 416 or appended it twice. | It has a path of its own, which the retry replaces. | `TestClosingRequestWithABodyCanBeRetried` |
| The check of a SHA-512 digest | It continues, and the retry trusts its alias. | `TestDigestCheckSurvivesTheRetry` |
| A canceled manifest push removed its pins. | Once the manifest's path is reserved, the push continues up to the commit. | `TestManifestPushSurvivesTheRetry` |
| UploadPartCopy of a range was silent. | It sends spaces, as a completion does. | `TestLongPartCopySendsKeepalives` |

**Incomplete first fix.** With those changes the layer was stored, but the seventh `PUT` got 404. The retry linked the result by its alias, for which the
hosts hashed all 4 GiB. That attempt timed out too, and ended the session. A retry now links the file of its earlier attempt without hashing
(`TestRetryOfAConcatenationHashesNothing`), and a `PUT` without a session gets 201 if the blob has a lease
(`TestClosingRequestCanBeRepeatedAfterItsSessionHasEnded`).

**Rejected.** To detach the whole request would let a write that its client has given up move a tag or replace an object later. A concatenation cannot
resume from a stored offset as an MD5 does, because its unsealed blobs end with the upload. CopyObject moves no bytes, and needs nothing.

**Left.** The scans of the administrative API, such as `fsck`, still end with their request.
