# One bad endpoint failed a third of the commands

**Found by:** a model's independent test of the clients.

**Symptoms:** A read that broke off was resumed on the same endpoint five times. One node's expired certificate was a final error.

**Cause:** In both cases the endpoint counted as one that had answered, and became the client's affinity.

**Fix:** A resumption tries the endpoints that broke off last. Errors of certificates and protocols are treated as a 401 is: they
are final only if the other endpoints agree.

**Tests:** `TestReadResumesOnAnotherEndpoint`, `TestEndpointWithInvalidCertificateIsSkipped`.
