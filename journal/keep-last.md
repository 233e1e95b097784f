# Which directories `--keep-last` keeps

## Problem

A directory was as new as its last written file. With `--keep-last 2`, one file added to each of two older builds made
retention delete the newest build.

## Options

Only the chosen design was built. The test has seven builds, a later report in each of the first five, and N = 2.

| Rank by | Verdict |
|---|---|
| The last write | Deletes builds 6 and 7. |
| The first write | Deletes an old directory that is still in use, which the released manual promises to keep. |
| The name | Commit hashes have no order, so N arbitrary builds would stay for ever. |
| A stored creation time | Exact, but a directory has no row and can span shards, so a save would need a second command. |
| Either write | The first guess, and wrong by reading: retention deletes the old files of builds 1 to 3, and the reports that remain make those directories the ones created last. The next scan deletes 6 and 7. |
| **Either write, and the oldest files go last** | Keeps 4 to 7. |

The price is up to 2N directories in place of N, and a few files that outlive their age in a directory that is still
written. Nothing that the old ranking kept is deleted.

## Finding the first writes

The top N by a minimum cannot be merged from each shard's top N, as that by a maximum can. But no first write follows
the last, so the search lists directories by last write, four times as many in each round, asks each for its oldest
file, and ends at the first whose last write precedes the Nth first write. Each usage block has a lower bound of its
times, which spares most of a large directory's rows.
