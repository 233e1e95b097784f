# The simulation took a hash for the header of a deleted blob

**Found by** seed 1407462, at abe1e52.

**Symptom.** "timeout until deleted blobs are erased": after 5 simulated minutes, a node had 5 blobs in its catalog and 6 in its files.

**Wrong guess.** Its `--disk` had been full earlier in that round, so a failed erasure was suspected. The node was down during all of that fault.

**Cause.** The check was wrong, and no deleted blob existed. A dump of the files showed five records, each with a row, no garbage and no queued erasure.
The check counted a pattern of six bytes. The last checkpoint of one live blob, a hash state, ended with `44 56 01`, which is the magic number and
the version. The offset table that follows it starts with zeros, which completed the sixth match.

**Fix.** A match counts only if it has the header's checksum. In a file that the simulation has damaged, every match counts as before, so that
bit rot cannot hide a record. With only that change, the seed passes at abe1e52.

**Test.** `TestCheckpointThatEndsLikeAHeaderIsNotCounted` has the bytes of that trailer.
