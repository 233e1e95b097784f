# A voter that was down during `declare-lost` waited for the lost node

**Found by** a model's independent test of the operator's commands.

**Symptom.** Shards with two live voters of three stayed unavailable until a second `declare-lost`.

**Cause.** The recovery handshake excused only the nodes that the command had named to the running process.

**Fix.** It reads [the one list](lost-nodes-kept-serving.md), which is stored, includes what control has recorded, and arrives with the
first response of a peer.

**Test.** `TestVoterThatMissedTheRecoveryDoesNotWaitForTheLostNode`.
