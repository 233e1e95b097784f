# A rebooted machine got two voters of a shard

**Found by** a model's review of [the fix for blobs](rebooted-containers-counted-twice.md), and then by a test.

**Symptom.** A machine had two containers without `--host`, and only one had started after a reboot. A drain elsewhere gave it a voter of a shard that
the other had too. Once that started, the two could acknowledge writes alone until it had registered, and the shard then refused writes.

**Cause.** Hosts are derived from the registered boot IDs, and the containers register one at a time.

**Fix.** A registration with a boot ID that no member has also gives it to the members that shared the previous one. If the container has migrated instead,
the others register their own again. Each record keeps the ID that its member last replaced, so that correction does not take the migrated one back.

**Cost.** A new command and a field in control's records. After a migration, a container that is down counts as part of the new machine until it starts.

**Rejected.** A check of boot IDs before a promotion cannot ask a container that is down.

**Limit.** If a container that is new to the machine registers first, the others look as if they had migrated to it, and count separately until each has registered.
They [do not vote](new-container-shared-a-quorum.md) in a namespace shard until then.

**Tests.** `TestRebootedMachineGetsNoSecondVoter` and `TestMigratedContainerChangesOnlyItsOwnHost`.
