# On slow nodes, duplicates piled up in one index entry

**Found by** a model's independent test of backups, on an overloaded machine.

**Symptom.** One `put -r` of 158 contents made over 30,000 blobs, and the index stayed unavailable after the slowness had ended.

**Cause.** A small duplicate sealed its own blobs after it had waited 1 s for a claim, or when a probe timed out. The entry listed them all, and each
further command decoded and encoded it in the replica's event loop.

**Fix.** A node seals a content for one save at a time, and its other saves link to the result. After 1 s, one save of each node goes on waiting for the
claim, in place of all. No save seals while the entry has 8 replicas that may exist. The lookups and renewals of a batch name each content once.

**Cost.** While the hosts of 8 replicas all fail to answer, duplicates wait for a repair or get 503. A waiting save fails after two others of its node have.

**Failed attempt.** Letting every save wait for the claim without a limit bounds the blobs too. But when seals fail, each abandoned claim wakes all
waiters: 5,000 saves had not ended after four minutes of a test. Refusing blobs in the index is unsafe, because their link may be acknowledged.

**Regression.** In the first version, the save that waited for the claim also had the node's turn to seal. A holder of the claim on that node then waited
for it, and both hung. A model's independent test of the fix found that. The two turns are now separate.

**Storm.** In that test, six storms of 5,000 savers on 3 and 9 slow nodes all got 201 within 9.1 s, and each added at most 12 blobs.

**Tests.** `TestHolderOfAClaimDoesNotWaitForItsWaiters`, `TestStormOfNewContentOnSlowHostsSealsOnceForEachNode`, `TestDuplicatesOfUnconfirmedContentAddFewBlobs`.
