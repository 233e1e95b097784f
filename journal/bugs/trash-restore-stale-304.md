# A conditional read got 304 after a restore from the trash

- **Found by:** A model's independent test of the fixes to restores.
- **Symptom:** A file was overwritten and deleted, and its first version restored. `If-Modified-Since` with the second
  version's time got 304.
- **Cause:** [An earlier fix](restore-displaced-newer-data.md) kept the modification time whenever the path was absent.
- **Fix:** Only the last trashed version keeps its time. Test: `TestRestoredVersionIsNewerThanALaterTrashedOne`.
- **Cost:** One more query for each restore of an absent path.
- **Open:** If the later version was deleted while the prefix had no trash, nothing records it, and the old time returns.
  `If-None-Match` is not affected. A new time for every restore would let `--keep-last` delete newer data, which is
  worse. Expected failure: `TestRestoredVersionIsNewerThanOneDeletedWithoutATrash`.
