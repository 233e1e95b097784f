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

**Open.** The scenario failed again in one run at ad60d40, on a machine with a load of about 200 on 32 cores: the read ended with an error after 21 of 30 MiB. The cause
is not established, and no Go test shows it. A guess is that the delete came before the restarted hosts were leased again.
