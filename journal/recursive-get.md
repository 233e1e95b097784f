# The cost of `get -r`

This entry describes 704c5f7, which made one request for each file. [Packed batches](packed-batches.md) have since replaced
those requests and the `-j` of 64. The directory handles and the fsync remain.

## Problem

Reading the Go toolchain's tree of 15,036 files took 4.4 s on a 32-core VM, the longest of any command.
`strace -c` on 853 files of `src/cmd/vendor` showed 46 `openat` and `close` calls for each. `os.Root`
keeps writes inside the target by opening every element of a path, and each file's path was walked
five times: to create its directory, to read the old mode, to create it, and twice to rename it.

## Change

Workers share a handle of the directory that they are writing to. Files are opened with `O_NONBLOCK`,
which saves four `fcntl` calls, and copy buffers are pooled.

| For each file | Before | After |
|---|---|---|
| `openat` and `close` | 46.1 | 5.4 |
| `fcntl` | 4.0 | 0 |
| All system calls, the runtime's included | 76 | 20 |
| `fsync` | 1 | 1 |
| Requests, besides one listing for 1,000 files (from the code) | 1 | 1 |

Three alternating runs on the 4,355 files of `src/cmd`. The 2-core VM also ran three nodes and other
jobs, at a load average of 10 to 21. The three changes were timed only together.

| Target | Version | Elapsed, s | Client CPU, s |
|---|---|---|---|
| ext4 | before | 6.7, 5.1, 4.4 | 3.7, 3.5, 2.6 |
| ext4 | after | 4.7, 4.7, 3.4 | 2.6, 2.7, 2.3 |
| tmpfs | before | 3.3, 3.4, 3.5 | 1.8, 1.7, 1.6 |
| tmpfs | after | 3.3, 3.0, 2.7 | 1.4, 1.2, 1.1 |

On the whole tree at a load average of 27, noise hid the gain: 41, 40 and 22 s before; 41, 20 and 21 s
after.

## The fsync stays

It is now the largest item, at 27% of the client's CPU samples. Without it, a power loss could leave
a partial file under the final name. A separate program wrote 4,096 files of 8,000 bytes on the same
busy VM, whose ext4 has no journal:

| Option | Elapsed, ms |
|---|---|
| No sync, which is unsafe | 190, 207, 215 |
| **`fsync` each, 16 workers** | 1,433, 1,464, 1,098 |
| `fsync` each, 128 workers | 1,073, 1,127, 1,075 |
| Write 32 files, then `fsync` each | 1,264, 949, 994 |
| The same, after `sync_file_range` has started the writes | 1,174, 1,166, 1,144 |
| One `syncfs` | 1,647, 823, 367 |

`syncfs` had the best safe run and the worst: it also waits for the dirty pages of other processes,
of which a build agent has many. It exists only on Linux. The other options gained too little for
their open files and code.

## Concurrency

On the busy VM, `-j 64` took 4.3, 3.2 and 4.0 s and `-j 256` took 4.9, 3.2 and 4.1 s, which suggested
that concurrency did not matter. That was wrong: the CPU was the limit there. The whole tree on a
32-core VM, after the change above, one run each:

| `-j 16` | `-j 64` | `-j 256` | `-j 16` to tmpfs |
|---|---|---|---|
| 4.1 s | **2.1 s** | 1.5 s | 1.8 s |

With idle cores, fewer system calls gain little, and overlapping the waits gains most. The default is
64. At 256, eight agents could take all of a node's 2,048 transfers. Files above 1 MiB stay at 16,
because each needs over 2 MiB of buffers in the client.
