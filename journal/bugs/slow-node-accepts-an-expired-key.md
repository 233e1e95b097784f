# A node whose clock is behind accepts an expired idempotency key

**Found by** a model's independent test of the fixes to clocks. It is open.

**Symptom.** A key is accepted after its expiry, for as long as the node's clock lags. The write still applies at most once: the shard refuses a key whose result it has pruned.

**Cause.** A key is valid if either the local clock or the node's last answer from the namespace says so.

**Tried and undone.** With the namespace's time alone, the test passed. But that time is from whichever shard answered last, and two wrong clocks of seven can be one shard's majority.
The same rule for S3 signatures [made correct nodes refuse nearly all requests](pruned-alternate-result-applied-twice.md), and by the code it would do so for keys.
A fix must let the path's own shard judge the key. There was no time to add and test that.

**Test.** `TestSlowCoordinatorRefusesAnExpiredKey` is expected to fail.
