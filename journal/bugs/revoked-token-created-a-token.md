# A revoked admin token created a permanent one

**Found by** a model's independent test of tokens and policies.

**Symptom.** A request whose headers preceded a revocation, or that reached a node which had been down during it, created a token after the operator's review.

**Cause.** The caller was authenticated once, against the local mirror, before the body was read.

**Fix.** The command that stores a token or an OIDC rule names its creator, and the control shard checks it. Every other administrative change
reads its body, refreshes the mirror and checks the token again. Forced recovery and the disk commands continue if control does not answer.

**Cost.** One more read of the control shard for each administrative change. Without a quorum, a forced recovery starts up to 3 s later.

**Tests.** `TestTokenThatIsRevokedBeforeItsBodyCreatesNoToken`, `TestTokenLifecycle`.
