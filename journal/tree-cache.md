# The agent's side of trees: extraction, the cache and the mount

`client/localtree` and `command/mount` implement these. The options were compared by reasoning, and only the chosen ones were built.
[The measurements](tree-measurements.md) cover the result.

## A failed extraction must not look complete

A killed `get -r` of ordinary paths leaves a part of the files under their final names.

| Option | Verdict |
|---|---|
| Write in place, as tar does | A later step cannot tell a part from the whole. |
| A temporary name, an fsync and a rename for each file, as for ordinary paths | Each file is whole, but the directory is not, and the fsyncs dominate. |
| Swap the whole directory | It cannot replace a mount point or the working directory, and would delete the user's other files. |
| **A staging directory, which is renamed or else merged** | Chosen. No existing link lies on the way of a write, and the merge needs only renames. |

The staging directory of a merge is inside the target, and so is its own marker. `Scan` refuses it, because a job that saved the half-merged directory would
spread it. An `flock` tells a live one from an abandoned one. The modes of directories are set last, since a directory without write permission cannot be moved.

A tar stream that ends between two members looks complete to GNU tar. After a failure, `WriteTar` therefore writes the header of a member whose bytes never follow.

## The cache of contents

| Option | Verdict |
|---|---|
| Hard links from the cache into the workspace | The fastest, but a job's edit or `chmod` changes the cache, and all other jobs' files. |
| Reflinks | They need XFS or Btrfs, and the verification reads the bytes anyway. |
| One file for each downloaded block, with an index | Fewer inodes, but concurrent jobs need a lock or a database, and eviction needs compaction. |
| **One file for each content, verified at every read** | Chosen. It needs no lock, temporary name or fsync: a partial file fails its hash, and is replaced. |

The limit needs a sum that processes share. A scan at each start would cost more than a cached read. The sum is instead the size of one file, to which a process appends a byte for each
64 KiB before it writes them. A killed process thus leaves nothing uncounted, and an overestimate only brings the next scan forward. That scan evicts down to three quarters.

We first let evictions run without a lock. Two at once each overwrote what others had appended, and the test of four concurrent jobs exceeded its limit in 10 of 100 runs on a busy
machine. An eviction now takes an exclusive `flock`. Nobody waits for it, since its holder may be paused: the others cache nothing meanwhile. The test then passed 200 times.

## The cost of an extraction

These are CPU seconds for one extraction of 48,442 files into tmpfs, from four concurrent jobs on a busy machine. The first column is one run, and the others have two.

| | Before | After | `zstd -d` and `tar` |
|---|---|---|---|
| Without a cache | 3.9 | 1.9; 1.9 | 1.8; 2.0 |
| With all files cached | 2.6 | 1.9; 1.9 | |

The changes were not timed apart. Files are created through plain descriptors, by their path from the staging directory. One probe finds the bits that the umask clears, which spares
a `stat` for each file and a second pass over the directories. The buffers of blocks are reused.

Over half of what remains is the kernel's creation of the files, which `tar` pays too. No cache that is copied from can therefore be twice as fast on busy cores. A cache of packs would save
at most the `open` of each cached file, and was not built. An extraction into the previous version avoids that work instead: it scans the target as a save does, and omits what is equal.

## Hashes of unchanged files

Git trusts the size and times of a file unless it is as new as its index. Each rule below closes a case in which that would hide a change.

| Case | Rule |
|---|---|
| `touch -r`, `cp -p`, or tar restores the modification time | The change time and the inode are part of the key. |
| A write in the same clock tick as the previous one | The change time must precede `CLOCK_REALTIME_COARSE`, from which the kernel takes it. `time.Now` runs ahead of that clock, so it would need a guessed margin. |
| Only the first write to a mapped page changes the time | A read lease, which the kernel refuses while any program can write, is taken before the hash. |
| NFS has another clock; tmpfs may not notice a write to a mapping | Only ext4, XFS and Btrfs get records. We first allowed OverlayFS too, but the test of mappings fails there: the lease is granted once the mapped file is closed. Only ext4 and OverlayFS were tested. |
| A power loss keeps the times and loses the bytes | The boot ID is part of the index's name. |

An extraction records its files too: nobody else writes in the staging directory, so it reads the clock once, before the rename.

## Blocks

With `get -r` of ordinary paths, 20 jobs cost the nodes 51 s of CPU, against 1.2 s for a tar.zst. A client now cuts the members into blocks of at most 4 MiB or 1,024 entries, and sends each to the
node that a rendezvous hash of its first file selects. All jobs that read one version thus send equal requests to equal nodes, and each block is [assembled once](tree-reads.md) in the cluster.

## The mount

| Question | Decision |
|---|---|
| When are names loaded? | All at the start, in one round trip for each level. A lookup then never waits, and cannot fail. |
| How is a large file read? | In [chunks](#chunks-of-large-files), until an eighth of it was downloaded. |
| Where is the list of the previous job? | At a path of the cluster that the user names. A list in the cache would be useless: an agent that has it also has the files. A default path beside the tree would differ in each run, and may be immutable. |
| How does a job know that it is mounted? | `mount` runs the job's command. It starts that through `sh`, because a Go process that waits for the `exec` of a file on its own mount can deadlock with its garbage collector. |

### Chunks of large files

A job that read the header of a large image used to wait for all of it. Only a whole file has a hash that the tree states.

| Option | Verdict |
|---|---|
| Hashes of chunks in the tree | A new format, a second hash in each save, and the server could not verify them without reading the file. |
| A node reads the file once, and returns the hashes of its chunks | The first read still waits for the whole file, and one small request would cost a node a terabyte. |
| A plain `Range` request | The node verifies the blocks, but only TCP covers the way to the client. |
| **A range from the verified blocks, followed by the node's SHA-256 of it** | Chosen. It detects damage anywhere between the disk and the mount. It trusts the node, as the root's hash does. |

The switch to the whole file after an eighth bounds the bytes that are downloaded twice, and lets a sequential reader stream.

### Without root

The first runs as another user found three faults. A mount that a process still used stayed behind, because only root may detach one. A mount that `fusermount3 -u` had ended exited with
status 1. In a user namespace, the documented overlay answered `rm -r` with `EIO`, for want of `userxattr`.
