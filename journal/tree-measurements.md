# Trees beside a tar.zst and `put -r`

## Method

`scripts/measure-tree-objects.sh` on `local-fleet.sh --preset full`: 12 nodes with 552 shards, of which 248 are the index, on 16 cores of a quiet 32-core AMD EPYC VM.
The clients share the other 16, use loopback, and extract into tmpfs. Their token has no `link`. The tree is the `node_modules` of react-scripts 5, @mui/material 5,
typescript 4, date-fns 2, React 18 and Emotion: 48,442 files and 261 MiB, or 51 MB as a tar.zst. The saves use `--cache-dir`, and one extraction of each row is compared with the source.

**The present code has had one such run**, at "Pass a workspace through a mount and an overlay in the CI guide". The columns "Before" have the range of two earlier runs, with 48,116 files, before
the [changes below](#what-each-change-gained). The nodes' CPU is net of the idle rate, which varies: differences below about 2 s are noise. So are about 100 log entries.

## Results

| Save | Seconds | Before | Nodes' CPU s | Before | Log entries | MB sent | Before |
|---|---|---|---|---|---|---|---|
| tar.zst, any | 1.46 | 1.3-1.7 | 0.2 | 0.2-0.7 | | 51 | 51 |
| Tree, first | 2.75 | 3.0-4.2 | 24 | 37-61 | 4,400 | 58 | 124 |
| Tree, unchanged | 0.23 | 0.23 | 0.7 | 0.1-0.5 | See below | 0.001 | 0.001 |
| Tree, 3% in runs of 100 files, twice | 0.69; 0.71 | 0.7-0.8 | 2.5; 1.1 | 4.9-9.6 | 560; 190 | 2.3 | 2.1 |
| Tree, every 33rd file | 1.71 | 1.4-2.7 | 11 | 10-42 | 1,100 | 5.3 | 9.1 |
| Tree, `cp` or `rm` | 0.03 | 0.03 | 0 | 0.1 | | 0 | 0 |
| `put -r`, first | 4.8 | | 98 | | 18,400 | 288 | |
| `put -r`, unchanged | 2.0 | | 32 | | 3,600 | 34 | |
| `put -r`, 3% in runs | 3.2 | | 55 | | 5,200 | 42 | |
| `put -r`, every 33rd file | 2.8 | | 41 | | 5,300 | 43 | |

We repeated the two saves of every 33rd file alternately, on four cores of a busy machine. The tree cost the nodes 8.5, 6.3 and 4.7 s, and `put -r` 46, 48 and 49 s. The first
follows the first save in both series, and probably includes work that this had left.

The background of a real cluster hides the entries of an unchanged save: earlier runs showed 2, 7 and 46. `TestWorkOfAnUnchangedSaveAtANewPath` counts them on 8 nodes in one process, for four
minutes. It finds **5 log entries and 1,656 bytes of rows**, uncompressed and over all replicas, for a path of 37 bytes. Neither depends on the size of the tree. A counting proxy saw 1,080 bytes from the client.

| Read | Seconds | Before | Nodes' CPU s | Before | Clients' CPU s | MB for each job |
|---|---|---|---|---|---|---|
| tar.zst, 20 jobs | 6.6 | 3.7-4.2 | 5.4 | 2.2-3.8 | 92 | 51 |
| The same again | 3.9 | 3.3-3.5 | 3.4 | 0-0.8 | 52 | 51 |
| Tree, 20 jobs | 5.1 | 4.2-5.5 | 14.7 | 11-13 | 80 | 58 |
| The same again | 2.9 | 3.3-3.5 | 1.7 | 1.4-4.2 | 45 | 58 |
| Tree, 20 jobs read the next version, with 3% changed in runs | 3.1 | | 5.3 | | 47 | 58 |
| The same with the previous version cached | 2.6 | 3.1-4.3 | 0.8 | 0-0.4 | 41 | 2.1 |
| The same into the previous version, without a cache | 2.4 | | 2.0 | | 36 | 3.7 |
| Mount, 20 jobs read 2% of the files, with a prefetch list | 1.36 | 1.6-1.9 | 1.2 | 0.1-0.9 | 16 | 2.6 |
| tar.zst, 1 job | 1.64 | 1.4-2.0 | | | 2.4 | 51 |
| Tree, 1 job | 0.34 | 0.4-0.6 | | | 2.3 | 58 |
| Tree, 1 job with the previous version cached | 0.39 | 0.5 | | | 2.4 | 2.1 |
| Mount, 1 job reads 2% without a list | 2.65 | 2.8-3.1 | 2.8 | 1.8-2.0 | 1.1 | 2.8 |

The first row of each kind has far more CPU on the clients than its repetition, which does the same work there. We suspect the VM's first use of the memory, so the times of those two rows say little.

## Against the goals

| Goal | Result |
|---|---|
| Unchanged: under 10 log entries, 10 kB sent, 2 kB of metadata | Met: 5, 1.1 kB and 1.7 kB |
| 3% changed: a tenth of the CPU of `put -r` | Met for runs of files, at 2 to 5%. **Missed** for scattered ones: 27%, and 10 to 19% in the repetitions. |
| 3% changed: twice as fast as a tar.zst | Met for runs of files, at 2.1 times. **Missed** for scattered ones, which take 1.2 times as long. |
| First save no slower than `put -r` | Met: 1.7 times as fast, on a quarter of the CPU |
| Copy and delete in constant time | Met |
| 20 jobs without a cache: no slower than a tar.zst | Met in this run, both for the first readers and for later ones. The first row of the tar.zst was slower than in all earlier runs, and against those the first readers still **miss** it. |
| The same: at most twice its CPU on the nodes | **Missed** for a tree that no job has read, at 2.7 times. Met for the next version with changes in runs, at 1.0 times. |
| With the previous version cached: twice as fast, on a fifth of the bytes | 4% of the bytes. One job is 4.2 times as fast. **Twenty jobs on 16 cores miss it**, at 1.5 times the second read of the tar.zst. |
| 2% through a mount: the same | Met: 5% of the bytes, and 2.9 times as fast |

## What each change gained

| Change | Evidence |
|---|---|
| Large files are compressed. | A first save sends 58 MB instead of 124. |
| A stage request has up to 16 MiB instead of 4. | A first save writes 4,400 log entries instead of 10,700 to 12,500. |
| That, and no lookup of a subtree that mostly equals its base | One scattered save each on a busy machine: 3,830 calls to shards instead of 5,454, and 827 to witnesses instead of 2,493. |
| [Versions share blocks](tree-reads.md#versions-and-large-files). | The next version's readers cost the nodes 5.3 s instead of 14.7. |
| [Cheaper extraction](tree-cache.md#the-cost-of-an-extraction) | Half the CPU of a job without a cache |

## What stands in the way

- **Creating 48,442 files is over half of an extraction**, with tar as with us. Jobs that saturate their cores therefore gain little but bytes from the cache, which loopback does not reward. Hard links
  would avoid it, and let one job change another's files. An update in place avoids it too, but tmpfs has no [hash index](tree-cache.md#hashes-of-unchanged-files), so that row hashes every file. Only a mount does neither.
- **A scattered change replaces over half of the leaves**, which makes about 2,500 new contents: 5% of the files of the tree. Each of six phases reaches every index shard: two lookups, the `Commit`, the refs, the
  registration and the release of the holds. A node whose parent is in the same command could be registered without a hold, which would save the last. That changes the model, and was not built.
  `Stage` also took a seventh of a profile, since each replica decodes each lender twice.
- **The first readers of a tree make the nodes read, verify and compress each file once.** No stored object has many files, or they could not be shared. [That alone](tree-reads.md#what-stands-in-the-way) takes the whole budget.
- A stage request reaches most index shards, whatever its size. We first sent 64 nodes in each. Two alternating pairs of scattered saves on a busy machine gave these figures, with about 3 s of idle work:

  | Requests of | Requests | Calls to shards | Index log entries | Nodes' CPU s |
  |---|---|---|---|---|
  | 64 nodes | 41, 41 | 25,495, 22,173 | 3,184, 3,085 | 15.8, 16.2 |
  | 4 MiB or 4,096 items | 7, 7 | 7,321, 10,885 | 1,743, 1,820 | 10.3, 12.3 |

## Wrong turns

- Our first figure for a first save was 160 s of CPU. The nodes had been restarted with a higher `--split-rows`, and merged 440 shards during the run. The preset `full` has shards that are too large for that.
- Each changed index shard listed its classes again, which was 8 to 11% of three profiles. It now [follows the changes](class-listing.md).
- Two fifths of one scattered save's profile was the pruning of results that an earlier bulk write had left. Each replica's scan crosses the range tombstones of all 265 on its node. We planned a fix, and
  dropped it: it was 0.6% of a profile of 96 hosts at their peak. It can still add seconds to any row above, since it follows a write by two minutes.
