# `status` reported a splitting shard as unavailable

- **Found by:** `TestSplittingShardsAreNotReportedAsUnavailable`, which failed in 1 of 92 runs on a busy machine.
- **Symptom:** During rapid splits, `status` showed `shards_unavailable` and `reclamation_stalled` for a shard that served requests.
- **Cause:** A status request calls each shard whose leader its survey has missed, and surveys again if one answers. If the second survey missed the same
  leader, the shard was not called again, and its recorded answer was overwritten with `false`.
- **Fix:** The second round leaves the results of the first as they are. The test then passed 179 of 179 runs, which alone would be weak evidence.
- **Tests:** `TestSecondSurveyKeepsTheResultsOfEarlierProbes` in `api/admin`
