# A repair needed space for the uncompressed size

**Found by** a model's independent test of content storage.

**Symptom.** A sparse image of 64 MiB that took 1 MiB stayed on one host, because the others had 50 MiB free.

**Cause.** Copies and encodings were placed and admitted by the size of the content.

**Fix.** They use the stored size. That costs a call to a host of a replica, which is made only if some node has less than twice the
uncompressed size free.

**First attempt.** An independent test found a compressible file on three replicas, because no code fitted its uncompressed size. The conversion of large
content now always measures it (`TestEncodingNeedsOnlyTheStoredSize`).

**Test.** `TestRepairNeedsOnlyTheStoredSize`.
