# Trees beside a tar.zst and `put -r`

## Method

`scripts/measure-tree-objects.sh` on `local-fleet.sh --preset full`: 12 nodes with 530 to 550 shards, of which about 245 are the index, on 16 cores of a 32-core AMD EPYC VM.
The clients share the other 16, use loopback, and extract into tmpfs. Their token has no `link`. The tree is the `node_modules` of react-scripts 5, @mui/material 5,
typescript 4 and date-fns 2: 48,116 files and 262 MiB, or 51 MB as a tar.zst. The saves use `--cache-dir`, and each extraction is compared with the source.

Run A is at "Start the benchmark of trees on a settled cluster". Runs B and C follow each other on one cluster, after the larger stage requests and the cheaper cold reads. B began
just after a restart of the nodes, and that VM was short of CPU at times. **`put -r` has only run A**, and three runs of different code are no sample. The nodes' CPU is net of the idle rate,
which varies: differences below about 2 s are noise.

## Results

| Save | Seconds: A | B | C | Nodes' CPU s: A | B | C | Log entries: A | B | C | MB sent |
|---|---|---|---|---|---|---|---|---|---|---|
| tar.zst, any | 1.4 | 1.7 | 1.3 | 0.3 | 0.7 | 0.2 | 5 | 6 | 16 | 51 |
| Tree, first | 3.3 | 4.2 | 3.0 | 50 | 37 | 61 | 14,678 | 10,720 | 12,525 | 124 |
| Tree, unchanged | 0.22 | 0.24 | 0.23 | 0.2 | 0.5 | 0.1 | 7 | 46 | 2 | 0.001 |
| Tree, 3% in runs of 100 files | 0.74 | 0.80 | 0.66 | 8.0 | 4.9 | 9.6 | 1,595 | 837 | 1,021 | 2.1 |
| Tree, every 33rd file | 1.6 | 2.7 | 1.4 | 26 | 42 | 10 | 3,442 | 3,638 | 1,521 | 9.1 |
| Tree, `cp` or `rm` | 0.03 | 0.03 | 0.03 | 0 | 0.1 | 0.1 | 1 | 2 | 1 | 0 |
| `put -r`, first | 5.6 | | | 79 | | | 17,607 | | | 291 |
| `put -r`, unchanged | 2.7 | | | 40 | | | 5,768 | | | 34 |
| `put -r`, 3% in runs | 3.3 | | | 51 | | | 10,315 | | | 43 |
| `put -r`, every 33rd file | 3.6 | | | 56 | | | 6,621 | | | 45 |
| `cp -r` | 3.2 | | | 48 | | | 8,431 | | | 8 |

The unchanged rows are the mean of ten saves, and include the background work that the first save has left. A counting proxy saw 1,080 bytes from the client for one of them, with all headers.
Without the cache it takes 0.3 to 0.4 s.

| Read | Seconds: A | B | C | Nodes' CPU s: A | B | C | MB for each job |
|---|---|---|---|---|---|---|---|
| tar.zst, 20 jobs | 3.7 | 4.2 | 3.7 | 2.5 | 3.8 | 2.2 | 51 |
| The same again | | 3.3 | 3.5 | | 0 | 0.8 | 51 |
| Tree, 20 jobs | 8.1 | 5.5 | 4.2 | 28 | 13 | 11 | 58 |
| The same again | 3.6 | 3.3 | 3.5 | 8.3 | 1.4 | 4.2 | 58 |
| Tree, 20 jobs with the previous version cached | 4.2 | 4.3 | 3.1 | 4.5 | 0 | 0.4 | 1.9 |
| Mount, 20 jobs read 2% of the files, with a prefetch list | 1.9 | 1.9 | 1.6 | 2.8 | 0.1 | 0.9 | 2.9 |
| tar.zst, 1 job | | 2.0 | 1.4 | | | | 51 |
| Tree, 1 job | | 0.56 | 0.42 | | | | 58 |
| Tree, 1 job with the previous version cached | | 0.51 | 0.53 | | | | 1.9 |
| Mount, 1 job reads 2% without a list | 3.1 | 3.1 | 2.8 | 2.8 | 2.0 | 1.8 | 3.0 |

## Against the goals

| Goal | Result |
|---|---|
| Unchanged: under 10 log entries, 10 kB sent, 2 kB of metadata | The bytes are met, and the entries in two of three runs. The metadata was not measured. |
| 3% changed: a tenth of the CPU of `put -r` | **Missed**: 10 to 19% for runs of files, and 18% at best for scattered ones. |
| 3% changed: twice as fast as a tar.zst | About met for runs of files (1.9 to 2.1 times). **Missed** for scattered ones, which are no faster. |
| First save no slower than `put -r` | Met |
| Copy and delete in constant time | Met |
| 20 jobs without a cache: no slower than a tar.zst, at twice its CPU | **Missed** for the first readers of a version: 1.15 to 1.3 times the time, and 3.5 to 5 times the CPU. Later readers take the same time. |
| With the previous version cached: twice as fast, on a fifth of the bytes | 4% of the bytes. One job is 2.6 to 3.8 times as fast, but **20 jobs on 16 cores are no faster**. |
| 2% through a mount: the same | 6% of the bytes, and 1.8 to 2.6 times as fast |

TypeScript compiled and ran a program that imports date-fns from a mount, and read 581 files.

## What stands in the way

- **Creating 48,116 files takes about 2.5 s of CPU**, with tar as with us. Over half of our profile is system calls, and reading the cache costs more than decompressing a download. Jobs that
  saturate their cores therefore gain only bytes from the cache, which loopback does not reward. Only a mount avoids that work.
- **A stage request reaches most index shards, whatever its size.** We first sent 64 nodes in each, which is what one command writes. On a busy machine with 257 index shards, two alternating pairs
  of scattered saves gave the figures below. The CPU includes about 3 s of idle work. What remains is a lookup and a `Commit` for each request and shard, and the acquisitions, on six replicas.

  | Requests of | Requests | Calls to shards | Index log entries | Nodes' CPU s |
  |---|---|---|---|---|
  | 64 nodes | 41, 41 | 25,495, 22,173 | 3,184, 3,085 | 15.8, 16.2 |
  | 4 MiB or 4,096 items | 7, 7 | 7,321, 10,885 | 1,743, 1,820 | 10.3, 12.3 |
- **Each changed index shard listed its classes again**, for its health and its conversions. `index.ListClasses` was 8 to 11% of the nodes' CPU in three profiles, mostly in Pebble's seeks, whatever the size of the save. It now [follows the changes](class-listing.md).
- The first readers of a version make the nodes read each file once. No stored object has many files, or they could not be shared.
- Files above 1 MiB are uploaded without compression, which probably explains most of what a first save sends beyond the tar.zst.

## Wrong turns

Our first figure for a first save was 160 s of CPU. The nodes had been restarted with a higher `--split-rows`, and merged 440 shards during the run. The preset `full` has shards that are too large for that.
