# `status` reports the idle shards of a leader with a hung disk as unavailable

**Open.** **Found by** a model's independent test of [the fix for hung disks](voter-with-a-hung-disk-was-healthy.md), on real processes.

**Symptom.** The `--data` disk of one of three nodes hangs. `status` reports `shards_unavailable` and `reclamation_stalled` until the next write to those shards, although reads and saves
succeed. Before that fix, it reported no problem at all, unless something else made the node suspect.

**Cause.** Only a write makes such a leader hand over. The survey lacks its report, and the probe of the shard fails too, for a reason that was not traced.

**Considered, and not built.** The node could hand over all shards once its disk hangs. If a majority's disks hang, no election could then finish, so reads that succeed now would fail.

**Test.** `TestIdleShardOfALeaderWithAHungDataDirectoryIsReportedAvailable`, expected to fail. One cluster showed the bug in 89 of 100 runs, so it tries up to 12.
