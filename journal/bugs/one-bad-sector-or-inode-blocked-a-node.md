# One bad sector or inode blocked a whole node

**Found by** a model's independent test with failing block devices.

**Symptom.** A bad sector in the padding of the newest segment failed every start. A corrupt inode under `--data` stopped `fsck`, the
scrubber and all moves, and one on a disk stopped `disk remove`.

**Cause.** The replay, the adoption and the unlinks treated damage as an error to return or to retry.

**Fix.** An unreadable end of the log starts a rescan. A file whose inode is corrupt is logged and skipped, and a batch of unlinks continues
after a failure.

**Test.** `TestBadSectorAfterTheLogTailCostsNoStart`, `TestCorruptInodeBlocksNoDeletionAndNoAdoption` and
`TestDiskWithACorruptInodeCanBeRemovedTwice`.
