# `init` on a member without a quorum printed an invalid token

**Found by** a model's independent test of the operator's commands.

**Symptom.** The command timed out, and advised using a token that got 401.

**Cause.** The node asked control although its own copy showed that the cluster was initialized.

**Fix.** It refuses from that copy, unless the copy has the same token.

**Test.** `TestInitOfAMemberIsRefusedWithoutAQuorum`.
