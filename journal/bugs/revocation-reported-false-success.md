# `token revoke` succeeded while nodes still accepted the token

**Found by** a model's independent test of the documented limits.

**Symptom.** The side of a partition without a voter of control served a revoked token indefinitely.

**Cause.** That side cannot learn of the revocation, and must serve without control. The command answered as soon as control had applied it.

**Fix.** `token revoke` and `oidc rm` succeed only once every member has stored the change. Otherwise they fail with `outcome_unknown` and name the nodes.
Both can be repeated, so a second revocation now gets 204 instead of 404. The original reproduction expects both an exit status of 0 and a refusal on the
other side, which no fix can give; it now stops at the exit status.

**Cost.** While a member is down, each attempt takes up to 8 s and fails, although all running nodes refuse the token.

**Test.** `TestRevocationSucceedsOnlyOnceEveryMemberHasIt`.
