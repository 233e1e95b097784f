# The test of a full disk sometimes timed out

**Found by** two of three runs of the full checks.

**Symptom.** In "disk full to the last byte", the node was still running after 5 minutes.

**Cause.** The fault refused only writes that extend a file, and a recycled write-ahead log is overwritten in place. A node without space now
[loses its shard replicas](duplicates-used-the-reserve.md) to other hosts. If that happens before the log's end, none of its writes fails, and it has no
reason to exit.

**Fix.** The fault also refuses overwrites, as a copy-on-write file system does. The node stores its epoch in each interval, so a write always fails. The test
requires the same exit code within the same time, and the error's text. A further fault refuses only growth, and so covers a full node that keeps running.

**Wrong guess.** The first failure was blamed on the pause of a full node's replicas, which was in that build, and a passing run after its revert seemed to confirm that.

**Test.** `TestFaults/disk`
