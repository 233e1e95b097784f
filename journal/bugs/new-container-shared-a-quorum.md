# A new container and a rebooted one acknowledged a write alone

**Found by** a model's review of [the fix for rebooted machines](rebooted-machine-got-two-voters.md), and then by a test.

**Symptom.** After a reboot, a new container without `--host` registered while the machine's old one was down. A drain elsewhere made both voters of a namespace shard.
The old one started, its heartbeats failed, and the third voter was then cut off. The machine alone acknowledged the save of an empty file.

**Cause.** A shard counts its hosts by the registered boot IDs, and a replica voted before its node had registered. Blobs already had a check.

**Fix.** The recovery handshake of a namespace replica carries the boot ID. A node refuses it while its membership shows that ID only for another node, as it does for
seals and probes.

**Cost.** Two fields in a peer message. Such a replica waits for its registration. Its handshake already needed a majority of the other voters, and control's replicas do not wait.

**Limit.** Nothing relates a container that is down to a new one, so both can still become voters. Once the old one has registered, one of them moves.

**Test.** `TestRebootedContainerVotesBesideANewOneOnlyAfterItsRegistration`.
