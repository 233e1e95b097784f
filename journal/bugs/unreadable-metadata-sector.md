# One bad sector under `metadata/` made files unreadable on all nodes

**Found by** a model's independent test with failing block devices.

**Symptom.** Reads got 503 indefinitely, with a healthy status and no log line.

**Cause.** Pebble makes only a wrong checksum fatal. The leader answered a read that failed with `EIO` as if it did not lead, and kept
leading.

**Fix.** An `EIO` in an open or a table read of the metadata store ends the node, whichever layer reads.

**Test.** `TestUnreadableTableIsFatal`.
