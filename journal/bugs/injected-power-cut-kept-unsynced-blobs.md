# The injected power cut kept unsynced blobs

This was a defect of the tests on real processes. The product was not affected, and the simulation models these writes correctly.

- **Found by:** The [tenth check](../promise-check.md#tenth-check). A build that synced no blob file and no segment passed all its power cuts after coded uploads.
- **Cause:** The injector tracked the synced size of each path. A large blob is written under `uploads/`, and then linked to its final name, which the
  injector did not know. A small one mostly overwrites the zeros ahead of the segment's tail, and only appends were discarded.
- **Fix:** The state follows links and renames, and includes the bytes that `WriteAt` has replaced since the last sync. A build without either sync now loses files at its first power cuts.
- **Limit:** Directory changes, holes and sequential overwrites, as in a recycled write-ahead log, still survive.
- **Tests:** `TestPowerCutLeavesOnlySyncedBytes` in `testsupport/faultinject`
