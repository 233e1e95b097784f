# Trees beside a tar.zst and `put -r`

## Method

`scripts/measure-tree-objects.sh` on `local-fleet.sh --preset full`: 12 nodes with 523 shards, of which 243 are the index, on 16 cores of a quiet 32-core AMD EPYC VM.
The clients share the other 16, use loopback, and extract into tmpfs. Their token has no `link`. The tree is the `node_modules` of react-scripts 5, @mui/material 5,
typescript 4, date-fns 2, React 18 and Emotion: 48,442 files and 261 MiB, or 51 MB as a tar.zst. The saves use `--cache-dir`, and one extraction of each row is compared with the source.

```sh
npm install --ignore-scripts --legacy-peer-deps react-scripts@5 @mui/material@5 typescript@4 date-fns@2 react@18 react-dom@18 @emotion/react @emotion/styled
taskset -c 0-15 scripts/local-fleet.sh --preset full --directory F --seconds 1 --keep-running && sleep 110
LOAD_CPUS=16-31 READ_DIRECTORY=/dev/shm scripts/measure-tree-objects.sh F node_modules tar tree    # or: recursive
```

The tables have the range of **three runs**, just after "Measure a second scattered save of a tree". The nodes were restarted before each, and the runs of `put -r` followed the others. Each 3% row has six saves.
The columns "Before" have one earlier run, at "Pass a workspace through a mount and an overlay in the CI guide".

The nodes' CPU is net of the idle rate, so differences below about 2 s are noise, and so are about 100 log entries. A row also includes any background work that earlier rows have caused.

## Results

| Save | Seconds | Before | Nodes' CPU s | Before | Log entries | MB sent |
|---|---|---|---|---|---|---|
| tar.zst, any | 1.44-1.52 | 1.46 | 0.1 | 0.2 | | 51 |
| Tree, first | 2.5-2.9 | 2.75 | 21-24 | 24 | 4,000-4,400 | 58 |
| Tree, unchanged | 0.21-0.23 | 0.23 | 0.1-0.4 | 0.7 | See below | 0.001 |
| Tree, 3% in runs of 100 files | 0.61-0.78, median 0.64 | 0.70 | 1.1-7.6, median 1.3 | 1.1-2.5 | 230-610 | 2.3 |
| Tree, every 33rd file | 1.10-1.43, median 1.21 | 1.71 | 2.4, 6.1, 6.4, 6.7, 17, 26 | 11 | 580-2,500 | 5.3 |
| Tree, `cp` or `rm` | 0.03 | 0.03 | 0 | 0 | | 0 |
| `put -r`, first | 4.5-5.1 | 4.8 | 63-71 | 98 | 16,500-17,000 | 286 |
| `put -r`, unchanged | 2.6-2.8 | 2.0 | 45-50 | 32 | 3,700-5,200 | 34 |
| `put -r`, 3% in runs (three saves) | 2.9-3.3 | 3.2 | 39-62, median 42 | 55 | 4,700-7,200 | 42 |
| `put -r`, every 33rd file | 2.5-3.1 | 2.8 | 34-51, median 41 | 41 | 3,600-5,900 | 42 |

The two scattered saves with 17 and 26 s also had 1,600 and 2,500 log entries instead of about 1,100, for the same change. We suspect background work, but have no profile of them.

The background of a real cluster hides the entries of an unchanged save. `TestWorkOfAnUnchangedSaveAtANewPath` counts them on 8 nodes in one process, for four
minutes. It finds **4 to 6 log entries and 1,656 bytes of rows**, uncompressed and over all replicas, for a path of 37 bytes. Neither depends on the size of the tree. A counting proxy saw 1,080 bytes from the client.

| Read | Seconds | Before | Nodes' CPU s | Before | Clients' CPU s | MB for each job |
|---|---|---|---|---|---|---|
| tar.zst, 20 jobs | 3.5-3.6 | 6.6 | 2.7-3.9 | 5.4 | 49-51 | 51 |
| The same again | 3.4-3.9 | 3.9 | 0.1-0.9 | 3.4 | 49-55 | 51 |
| Tree, 20 jobs | 2.9-3.0 | 5.1 | 9.0-10.8 | 14.7 | 44-46 | 58 |
| The same again | 2.8-2.9 | 2.9 | 1.4-3.0 | 1.7 | 43-44 | 58 |
| Tree, 20 jobs read the next version, with 3% changed in runs | 2.8-2.9 | 3.1 | 3.8-4.2 | 5.3 | 43-45 | 58 |
| The same with the previous version cached | 2.7-2.9 | 2.6 | 0.2-1.0 | 0.8 | 42-45 | 2.1 |
| The same into the previous version, without a cache | 2.3-2.7 | 2.4 | 0-1.7 | 2.0 | 34-40 | 3.7 |
| Mount, 20 jobs read 2% of the files, with a prefetch list | 1.3-1.5 | 1.36 | 0.7-1.1 | 1.2 | 15-18 | 2.6 |
| tar.zst, 1 job | 1.6-1.7 | 1.64 | | | 2.4-2.7 | 51 |
| Tree, 1 job | 0.40-0.43 | 0.34 | | | 2.3-2.6 | 58 |
| Tree, 1 job with the previous version cached | 0.34-0.50 | 0.39 | | | 2.4-2.9 | 2.1 |
| Mount, 1 job reads 2% without a list | 2.4-3.3 | 2.65 | 0.7-2.5 | 2.8 | 1.0-1.4 | 2.8 |

In the earlier run, the first row of each kind was slow on the clients. That vanished once we had written and removed 24 GB in tmpfs beforehand, so it was probably the VM's first use of its memory, and no change of ours.

## Against the goals

The ratios are those of the medians.

| Goal | Result |
|---|---|
| Unchanged: under 10 log entries, 10 kB sent, 2 kB of metadata | Met: 4 to 6, 1.1 kB and 1.7 kB |
| 3% changed: a tenth of the CPU of `put -r` | Met for runs of files, at 3%. **Missed** for scattered ones, at 16%; one of six saves met it. |
| 3% changed: twice as fast as a tar.zst | Met for runs of files, at 2.3 times. **Missed** for scattered ones, at 1.2 times. |
| First save no slower than `put -r` | Met: 1.7 times as fast, on a third of the CPU |
| Copy and delete in constant time | Met |
| 20 jobs without a cache: no slower than a tar.zst | Met: 1.2 times as fast |
| The same: at most twice its CPU on the nodes | **Missed** for a tree that no job has read, at 2.8 times. Met for the next version with changes in runs, at 1.1 times. |
| With the previous version cached: twice as fast, on a fifth of the bytes | 4% of the bytes. One job is 4.5 times as fast. **Twenty jobs on 16 cores miss it**, at 1.2 times. |
| 2% through a mount: the same | Met: 5% of the bytes, and 2.5 times as fast |

## What each change gained

| Change | Evidence |
|---|---|
| Large files are compressed. | A first save sends 58 MB instead of 124. |
| A stage request has up to 16 MiB instead of 4. | A first save writes 4,400 log entries instead of 10,700 to 12,500. |
| That, and no lookup of a subtree that mostly equals its base | One scattered save each on a busy machine: 3,830 calls to shards instead of 5,454, and 827 to witnesses instead of 2,493. |
| [Versions share blocks](tree-reads.md#versions-and-large-files). | The next version's readers cost the nodes 5.3 s instead of 14.7. |
| [Cheaper extraction](tree-cache.md#the-cost-of-an-extraction) | Half the CPU of a job without a cache |
| The leader names the first epoch to prune. | Profiles on a busy machine, about two minutes after saves: the replicas' search took 5.7 s in 25 s, and the leaders' 2.2. Afterwards they took under 0.2 and 0.9 s in 18 s. The preceding writes differed. |
| The client prepares its requests in parallel. | Three alternating pairs on a busy machine: 119 to 161 ms between the two stage requests of a scattered save, instead of 196 to 225. |
| The coordinator keeps no record for each file of the base. | One profile each, of three scattered saves: 0.96 s in the stage requests instead of 1.10. That is within the noise. |

## What stands in the way

- **Creating 48,442 files is over half of an extraction**, with tar as with us. Jobs that saturate their cores therefore gain little but bytes from the cache, which loopback does not reward. Hard links
  would avoid it, and let one job change another's files. In a profile of a cached extraction, writing took 49% of 1.65 s, reading the cache 24% and SHA-256 11%. The writes alone exceed half of the 1.4 s of `zstd` and `tar`.
  An update in place avoids them too, but tmpfs has no [hash index](tree-cache.md#hashes-of-unchanged-files), so that row hashes every file. Only a mount does neither.
- **A scattered change replaces over half of the leaves**, which makes about 2,500 new contents: 5% of the files of the tree. Each of six phases reaches every index shard: two lookups, the `Commit`, the refs, the
  registration and the release of the holds. A node whose parent is in the same command could be registered without a hold, which would save the last. That changes the model, and was not built.
  Its time is a chain: the scan, a request with the proofs, one with the missing bytes, and the link. On a busy machine those took 20, 20, 45 and 3%, and the client's work between them the rest. Sending the bytes at once would drop the
  first request, but also send files that the cluster has. Parallel requests would each reach all shards.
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
- Two fifths of one scattered save's profile was the pruning of results that an earlier bulk write had left. Each replica's scan crosses the range tombstones of all 265 on its node. We first dropped the fix,
  because it was 0.6% of a profile of 96 hosts at their peak. But a tree's save writes to every index shard, and so causes that work two minutes later. Only the leader now scans, outside its Raft loop, and the replicas
  seek in their own spans. Results with an idempotency key are pruned as before. A mark in each replica's memory would not have done, since an idle replica drops its caches.
