# Small batches exceeded the memory bound

**Found by** two models' independent tests of the clients.

**Symptom.** 17 to 30 batch reads of 3 kB, 8 batches of copies or 32 JSON batches took a node beyond 1 GiB. One line of escapes
kept a core busy for minutes.

**Cause.** Memory was reserved by the size of the request, not of the stored attributes that it read. A JSON line was decoded
before its reservation, and searched once for each escape.

**Fix.** A batch's first query omits attributes above 1 KiB. Those are read 32 at a time under a reservation, as are the recorded
attributes of repeated copies. A line has at most 64 KiB, and is scanned once. The listing of the trash had no reservation either;
that of files had one.

**Cost.** One more query for each 32 files with large attributes, and 16 KiB reserved for each keyed copy.

**Rejected.** Reading all paths in small groups would make a batch wait for an unavailable shard once for each group.

**Test.** `TestRequestsReserveTheStoredAttributesThatTheyRead`, `TestLongJSONLineIsRefusedBeforeItIsDecoded`.
