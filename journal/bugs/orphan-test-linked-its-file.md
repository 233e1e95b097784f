# The test of orphaned bytes sometimes linked its file

**Found by** one run of the full checks.

**Symptom.** `TestBytesWithoutRecordAreRemoved` timed out with two blobs left.

**Cause.** Its breakpoint suspends only calls to peers. The log shows that the coordinator became the namespace leader less than 0.5 s before its restart,
so its `Link` was a local call, and the blobs belonged to a file.

**Fix.** The test repeats the attempt if the file exists after the restart, as it already did if no call was suspended. The accepted attempt has the same checks.
