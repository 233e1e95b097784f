# `--keep-last` deleted the newest builds

- **Found by:** A model's independent test of policies.
- **Symptom:** After N old builds were saved again, the N newest were deleted. With `--keep-last 1`, the prefix's
  directory marker could be the only path that stayed.
- **Cause:** A directory's creation time was the lowest modification time of its files, which an overwrite replaces. The
  marker was ranked as a file.
- **Fix:** An overwrite passes the path's first write on in `File.Created`. The marker stays and has no rank.
- **Cost:** Up to 9 bytes for each link. Paths that were overwritten before the upgrade have no earlier time.
- **Tests:** `TestKeepLastRanksOverwrittenPathsByTheirFirstWrites`, `TestKeepLastDoesNotRankTheMarkerOfItsPrefix`,
  `TestRetentionMatchesModel`.
- **Notes:** The first fix covered only directories. The model test showed the same loss for files directly under the
  prefix, which are now ranked by both times too. It then passed 200 histories, of which CI runs 24.
