# Two containers counted as two hosts just after a reboot

**Found by** a model's review of [the design of default hosts](../failure-domains.md#the-default-host).

**Symptom.** After one container of a machine had registered the new boot ID and before the other had, a save could put both replicas on that machine.

**Cause.** Hosts are derived from the registered boot IDs, and a node serves before it has registered.

**Fix.** The answers to seals and probes carry the node's boot ID. The caller refuses one that its membership shows only for another node. A node
that rebooted alone still serves without a control quorum.

Voters needed [a further fix](rebooted-machine-got-two-voters.md).

**Test.** `TestRebootedContainersDoNotCountAsTwoHosts`.
