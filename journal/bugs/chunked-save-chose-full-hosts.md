# A chunked save chose two full hosts

**Found by** a model's independent test of content storage.

**Symptom.** With four of six hosts full, a sixth of the uploads without `Content-Length` got 507.

**Cause.** An unknown size counted as one byte, and a full node keeps a remainder.

**Fix.** One replica goes to a node with 16 GiB free, or else with seven eighths of the space of the second emptiest host. The seal already
replaces the other one if it fails. Such an upload can thus skip a receiving node that is nearly full. A body above that size can still
choose two hosts that are too small.

**Test.** `TestBodyOfUnknownSizeFindsTheHostsWithSpace`.
