# A lost scan or save by hash waited without limit

**Found by:** a model's independent test of the clients, and the model that wrote [the first fix](client-progress.md).

**Symptom:** `fsck`, `recover` and `trash purge` hung if a proxy dropped their request. A large save did so after three.

**Cause:** Those requests can be silent for any time, so a ready node counted as their progress.

**Fix:** The node sends them `102 Processing` while it is ready, and only that counts. Behind an HTTP proxy, which gets none, a
save replaces its newest silent connection, and silence ends a request after 60 times `RetryTimeout`.

**Cost:** One more probe for each endpoint and minute in which such a request starts. Behind an HTTP proxy, or with a node of an
earlier release, a scan of over an hour needs a larger `--retry-timeout`.

**Tests:** `client/heartbeat_test.go`, `TestLinkEndsAfterThreeLostRequests`. `TestLostScanRequestTimesOut` now uses the node's
heartbeats: with its earlier mock, it differed in nothing from the long scan that `TestScanOutlastsRetryTimeoutAndRunsOnce` requires.

**Failed attempt:** At first, any proxy that forwarded the 102 of a probe got heartbeats. nginx 1.25.3 and 1.31.1 passed that probe
with `proxy_http_version 1.1`, but held back the heartbeats of a long request, which then timed out. The header is therefore hop-by-hop.
A model's test then found that nginx can be configured to forward `Connection`, which stalled requests for 20 s. The probe now also
fails if its 102 has gained headers.
