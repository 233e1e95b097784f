# The only survivor of a forced recovery could not read some files

**Found by** the simulation, in 6 of 600 forced recoveries.

**Symptom.** A read answered 503 until a second host joined.

**Cause.** The survivor had the link, but its index replica lacked the `Commit`. The reader sends that command itself, and a shard with one voter
refused all commands.

**Fix.** Such a shard accepts `Commit`. No acknowledgement depends on it: the acquisition stays in the namespace's outbox until two voters have it,
and lists the same blobs. The simulation now reads the survivors' rows before it adds hosts.

**Test.** `TestOnlySurvivorReadsAFileThatTheIndexLacks`.
