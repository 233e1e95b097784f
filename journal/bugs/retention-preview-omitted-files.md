# `--dry-run` counted 4 files where 8 were deleted

- **Found by:** A model's independent test of policies.
- **Symptom:** With `--keep-last` and builds whose writes overlap, the preview omitted each old build's first file.
- **Cause:** Such a file stays until the directory's later files are gone, so the second scan deletes it. The preview
  ran one scan.
- **Fix:** Scan and preview ask one function whether a later file still needs it. The preview ignores the files that it
  counts.
- **Cost:** A scan lists each such directory up to its first later file.
- **Tests:** `TestPreviewIncludesTheFirstWritesThatTheSecondScanDeletes`, `TestRetentionMatchesModel`.
