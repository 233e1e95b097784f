# The record of a read outlived its node

`TestRetentionCountsReadsAndRenewalsButNotBases` once ended with "main bubble goroutine has exited but blocked goroutines remain".
A lease's renewal had started to record a read as the test ended. Other readers may wait for such a record, so it ignores its
caller's cancellation. It also ignored the stop of its node, and kept retrying.

The record now ends with the node. `TestRecordOfAReadEndsWithItsNode` stops a node whose record waits for a quorum.
