# A read of a deleted file depended on exactly the blobs that it had pinned

**Found by** a model's independent test of content storage, and one with failing block devices.

**Symptom.** A read in progress failed after a delete if the host of its pinned replica had restarted, or if one of its leased fragments was
corrupt.

**Cause.** It pinned one replica or k fragments, and never replaced a pin.

**Fix.** After 250 ms, a client's read also leases all blobs of the content, and renews the leases every 10 s. That costs two calls for each
blob, and a slow read keeps all copies of a deleted file allocated.

**Test.** `TestReadOfDeletedContentSurvivesTheLossOfEitherReplica` and `TestReadOfDeletedContentSurvivesACorruptFragment`.

**Second cause.** The leases covered only the blobs that were listed when the read began. A read failed if the content was then encoded, both hosts of
its replicas restarted, and it was deleted. A long read now looks up the entry every 10 s and moves its leases, which costs one linearizable read each time.
A lookup that fails no longer evicts the cached entry, or that read would have made others fail during an outage of the index.
The test is `TestReadOfDeletedContentSurvivesItsEncodingAndTheLossOfBothReplicas`.

**Third cause.** The scenario failed once more, on a machine with a load of about 200 on 32 cores, after 21 of 30 MiB. A restart ends a host's leases, and the reader
renews them only every 10 s. If both hosts restarted and the delete reached them within one interval, nothing held the blobs. Load was not needed:
without the scenario's pauses between the restarts, 3 of 3 runs on real processes ended after 21 or 22 MiB. It needs a `--reclaim-delay` near zero,
or a delete that was already under way.

| Option | Result |
|---|---|
| Renew sooner after a failure | Shortens the race, and does not end it. Not built. |
| A long read holds a ref, as a hidden link | Survives any restart, but makes reads write to two shards and keeps deleted content in the usage. Not built. |
| **A started node honors the leases that it may have granted** | For one lease term, it pins each large blob that it deletes. 3 of 3 runs then read all bytes. |

The test is `TestReadSurvivesADeleteRightAfterTheRestartOfItsHosts`.

**The other order.** A blob that is deleted first does not survive its host's restart. A graceful stop now waits for the reads of such blobs
(`TestRollingRestartWaitsForTheReadOfDeletedContent`). If all hosts of a deleted content crash during its read, the read still ends with an error.
