# One host got two voters of a shard

**Found by** a model's independent test of the metadata.

**Symptom.** During the drain of one of a host's two nodes, or after a dead node returned, a shard had both as voters. The crash of
that host took the quorum. With two hosts, that host alone acknowledged deletes and empty saves.

**Cause.** The planner removed a voter on the learner's host before the promotion only if it was dead. The guard of a write counted voters.

**Fix.** Any voter on the learner's host leaves first, after a handover if it leads. The planner prefers a learner on another host.
A namespace shard refuses writes while one host has a majority of its voters, which a corrected `--host` can still cause.

**Cost.** Where no other host is free, a move within a host has one voter fewer between two log entries. With two hosts, writes wait
for that time.

**What is left.** With three hosts, the crash of another host in that interval takes the quorum until it returns, as a model's independent test of the fix
showed. The removal now waits until the remaining voters have acknowledged the learner, which excludes a crash before the move. No order of single changes
survives every crash. Joint consensus would, but the recovery handshake has no proof for joint configurations. `TestMoveWithinAHostToleratesEveryCrash` is expected to fail.

**Failed attempt.** The guard first applied to index shards too. That also stopped the queueing of repairs, and protects nothing more,
since each acknowledgement needs a write to the namespace.

**Tests.** `TestNoPromotionGivesAHostTwoVoters`, `TestVotersOfOneHostAcknowledgeNoWrite`.
