# A file on lost hosts got 503 permanently, so no backup finished

**Found by** a model's independent test of backups.

**Symptom.** `backup create` retried the file until its timeout, and wrote no backup.

**Cause.** A read counted a node that was declared lost as one that had not answered.

**Fix.** A call to such a node fails at once with `rpc.ErrPeerLost`, which a read counts as a missing replica or fragment. The answer is 500
`corrupt`, and a backup counts the file as `LOST`.

**Test.** `TestReadOfContentOnLostNodesFailsDefinitely`.
