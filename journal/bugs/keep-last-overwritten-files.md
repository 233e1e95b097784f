# `--keep-last` stalled on many overwritten files

- **Found by:** A model's independent test of the fixes to retention.
- **Symptom:** With 100,000 overwritten files directly under a prefix, a dry run gave no answer in 70 s, and the rule
  deleted 40 files a second.
- **Cause:** The ranking by first writes sent one range query for each file. The result's lifetime started before the
  search, so each page of expired files repeated it.
- **Fix:** From 250 such files on, one listing replaces the queries. The lifetime starts after the search.
- **Cost:** Such a search still reads every file directly under the prefix.
- **Test:** `TestFindNewestSendsNoQueryForEachOverwrittenFile`. The start of the lifetime has no test.
