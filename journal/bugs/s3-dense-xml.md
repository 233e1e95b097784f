# Dense XML used twice its reserved memory

**Found by:** a model's review of the S3 routes against the memory budget.

**Symptoms:** In one process, decoding 4 MiB of empty elements or attributes peaked at 17 to 33 times that size, of which 16 were
reserved.

**Cause:** The factor covered the decoded structs, but not both arrays of a growing slice.

**Fix:** Each tag and attribute reserves 72 bytes more. An ETag in DeleteObjects has at most 256 bytes. Listings of objects
already reserved their metadata.

**Tests:** `TestDenseXMLReservesWhatItDecodesTo`.
