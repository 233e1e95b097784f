# A valid JWT got 401 while the issuer's keys were unreadable

**Found by** a model's independent test of the clients.

**Symptom.** If the response with the issuer's keys was truncated, stalled or an HTML page, an exchange got 401 instead of 503, so `token exchange` failed without a retry.

**Cause.** The verifier recognized a failed fetch by a `*url.Error` or a deadline. go-oidc formats the errors of reading and decoding the body without wrapping them.
The second verification of the signature could also fetch the keys, and any failure of that counted as a wrong JWT.

**Fix.** go-oidc wraps a cause only for a failed fetch, so that gives 503. The signature is verified once. It costs nothing.

**Test.** `TestUnreadableKeysMakeTheIssuerUnavailable`. `TestExchange` checks that a wrong signature still gets 401.
