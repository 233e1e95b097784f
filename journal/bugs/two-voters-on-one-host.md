# One host got two voters of a shard

**Found by** a model's independent test of the metadata.

**Symptom.** During the drain of one of a host's two nodes, or after a dead node returned, a shard had both as voters. The crash of
that host took the quorum. With two hosts, that host alone acknowledged deletes and empty saves.

**Cause.** The planner removed a voter on the learner's host before the promotion only if it was dead. The guard of a write counted voters.

**Fix.** A learner replaces the voter on its host by joint consensus, and the planner prefers a learner on another host. A namespace shard refuses
writes while one host has a majority of its voters, which a corrected `--host` can still cause.

A joint descriptor lists the new configuration, with the outgoing voter as a learner, so most code needs no second case. These parts have one:

| Part | Rule for a joint descriptor | Reason |
|---|---|---|
| Witnesses | They report no term, so reads use ReadIndex. | A voter that has not applied the change can be elected by a majority of the old set alone. |
| Recovery handshake | It needs its usual reports from each set. | Every quorum that the replica was part of contains a majority of one of them. `make model` still checks only one set. |
| Forced recovery, `status` | The shard has a quorum only with both majorities. The forced entry first leaves the joint configuration. | |

**Cost.** Descriptors and membership changes have new fields. Reads of the shard use ReadIndex for up to 5 s after such a move.

**First fix, a regression.** The voter left before the promotion, since no order of single changes survives every crash. With three hosts, the shard had
two voters meanwhile. A model's independent test showed that a crash then stopped it, and that a drain within a host never ended while another host
was dead. Seed 603248 at 81bfc0c is the same case: a voter left 1.4 s after the process of another was killed, whose disk was then emptied.

**Failed attempt.** The guard first applied to index shards too. That also stopped the queueing of repairs, and protects nothing more,
since each acknowledgement needs a write to the namespace.

**Tests.** `TestMoveWithinAHostToleratesEveryCrash`, `TestSwapToleratesTheCrashOfEachHost`, `TestJointShardNeedsBothMajorities`,
`TestHandshakeOfAJointShardAwaitsBothConfigurations`, `TestJointShardSplitsAndAcceptsNoOtherChange`, `TestDrainWithinAHostEndsWhileAnotherHostIsDead`,
`TestNoPromotionGivesAHostTwoVoters` and `TestVotersOfOneHostAcknowledgeNoWrite`.
