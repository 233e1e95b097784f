# The nodes' CPU for the read of a tree

## Problem

Twenty jobs that read all of a tree should cost the nodes at most twice the CPU of reading its tar.zst. A tar.zst is one lookup, and bytes that are compressed
already. A tree is a lookup and a blob for each file, on any host, and each file is its own zstd frame.

**The goal is missed for the first twenty readers of a new tree, at about three times a tar.zst.** It is met for those of its next version, if the changes lie in runs, and for later readers.
[The measurements](tree-measurements.md) have the present figures.

## Method

A `node_modules` of 48,116 files and 274 MB, of which 83 MB are in 18 files above 1 MiB. Its tar.zst has 51 MB. Twelve nodes with about 680 shards shared 3 cores of
a busy machine, and were restarted before each row. Twenty clients ran `dedupvol get -r TREE -`, or `get` of the tar.zst. Each row is **one run**. The CPU
time includes 0.1 to 0.25 s a second of idle nodes, and saturation inflates the slow rows, so the counts are the better evidence.

| Change, with all above it | CPU s | Again | tar.zst | Calls to shards | Bytes between nodes |
|---|---|---|---|---|---|
| A cache of compressed blocks, by their contents | 35.8; 43.5 | 4.9; 7.0 | 3.7; 5.0 | 80,000; 90,000 | 286 MB; 314 MB |
| Blocks by their request; neighbors from the host of a sample | 18.5 | 6.8 | 4.0 | 13,300 | 244 MB |
| The host seeks in order; leases are cached; a large member comes from one node | 9.2; 8.3 | 2.8 | 3.6; 2.7 | 8,600; 7,300 | 81 MB; 95 MB |

The changes within a row were not timed apart. The profiles attribute them so:

| Change | Evidence |
|---|---|
| A block's key is its request | With keys by contents, versions could share blocks, but each of the 20 readers loaded the same nodes to compute the key: 2 s, and their lookups. |
| Neighbors | The 1,000 files of a block lie in hundreds of index shards, so batches by shard held one or two. For one tar stream, 33,000 calls and their lookups were about half of 6.4 s. |
| Seeks in order | The host's reads fell from 1.7 to 0.6 s, without a second read of each row. |
| Cached leases | The calls to shards for 1,780 cached blocks and 360 large members fell from 6,200 to 1,100. |
| One node for a large member | Decoding and hashing fell from 2.8 to 1.0 s. Every node had verified every large file. |

## Neighbors

The files of one request are sealed in packs, and a pack goes to the same hosts. A reader looks up one file in 64, and asks its host for all 64 by fingerprint. It
verifies each by its SHA-256, so neither the index nor a pin is needed. What the host lacks is sampled again, and after three rounds looked up.

On 12 nodes any host has a quarter of all files, which flatters the later rounds. A tree whose files came from many saves has shorter runs. A round that finds under a
fifth ends the guessing, so the worst case is one wasted seek for each file. Neither a large cluster nor such a tree was measured.

## Versions and large files

A key by the request made the first readers of every version pay for all of it, although CI mostly reads a version that differs little from the last. The node now caches two things: the
hash of a block's contents by its request, and the block by that hash. One reader loads the nodes, as before. The client ends a block where the path's CRC says so, after about 770 entries, so that an
inserted file moves no later boundary. A scattered change of 3% still touches every block.

A file of 1 to 16 MiB is a block of its own, which holds its stored frames. Each reader used to pin it on all its hosts: 3,000 calls for 20 readers of 18 files. We did not time that change by itself.

## What did not help

| Attempt | Result |
|---|---|
| Six rounds, with more samples in the later ones | 5,500 calls to shards instead of 7,300, but 1,300 to hosts instead of 700: 8.4 s against 8.3. |
| Stored frames for files from 64 KiB on, calculated with the encoder alone | It saves 0.32 of 0.86 s of compression, and sends 43.4 MB instead of 38.8 to each job. Not built. |
| Stored frames for all files, likewise | No compression, but 58.9 MB for each job. |

## What stands in the way

| Part of the 8.8 s in the last profile | s |
|---|---|
| Compressing 191 MB once | 1.3 |
| Decoding and hashing every file once | 1.0 |
| The hosts' reads | 0.6 |
| Serving the remaining lookups | 0.55 |
| Writing to the clients | 0.5 |
| Loading the nodes | 0.4 |
| The rest: calls and their TLS, pins of the large files, allocation, and idle work | 4.4 |

A cached read costs as much as the first of a tar.zst, which leaves the same again for the build. Compression, verification and the hosts' reads alone take that. Only blocks that
are stored when the tree is saved would avoid them. That stores the small files twice, and a scattered change of 3% would rewrite every block.
