# `ok-to-stop` relied on a voter whose `--data` disk hung

**Found by** a model's independent test of the operator's tools, on real processes.

**Symptom.** One of three nodes had handed over its shards, and its disk then hung. 45 s later, `status` was healthy, the node was ready, and `ok-to-stop` approved another host.
Without that host, 20 of 20 saves failed.

**Cause.** A heartbeat waits for the disk only if a control record has changed. A node that leads no shard of a quiet cluster therefore stayed alive.

**Fix.** Each node already writes and syncs every epoch. While that write has lasted over 10 s, it sends no heartbeat and fails `/-/ready`. It becomes suspect, and
after `--dead-timeout` dead, as it did before whenever a record changed.

**First version.** It only stopped the heartbeats. With two of three disks hung, control had no quorum to record that, and `ok-to-stop` approved the third node in a model's
independent test. Such a node now also refuses the report for a survey (`TestMajorityWithHungDataDirectoriesIsNotReliedOn`).

The fix exposes [a false `shards_unavailable`](hung-leader-is-reported-unavailable.md).

**Cost.** A node whose fsyncs take over 10 s is suspect at times. Each write that returns resumes its heartbeats, so only a hang as long as `--dead-timeout` starts repairs.

**Limit.** The detection takes up to an epoch and 20 s.

**Test.** `TestVoterWithAHungDataDirectoryIsNotReliedOn`. It first failed in 2% of its runs, because `errorfs` injects nothing into a reused log file.
