# A hung read blocked an encoding

**Found by** a model's independent test with failing block devices.

**Symptom.** Content kept two replicas, one of them unreadable, and no problem was reported.

**Cause.** The encoder read its own replica under `--data` without a timeout, and the job's keepalives continued.

**Fix.** Such a read is abandoned after 10 s. The encoding then starts again with hedged reads of all replicas.

**Test.** `TestEncodingAvoidsAHungLocalReplica`.
