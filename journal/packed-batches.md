# Packed batches and trees

## Problem

On 704c5f7, `put -r` sent the bytes of small duplicates, and `get -r` and `backup` made one request for each file.
[Batched saves](batched-saves.md) covers the volume. This entry covers the wire format and the client.

## The format

`BenchmarkBatchOfLinks` serves 256 saves by hash from a volume that does nothing. Three runs on a busy 2-core VM:

| Option | Front end's CPU for each file, µs | Allocations | Verdict |
|---|---|---|---|
| JSON lines, as in `/v1/batch` | 15.1; 15.9; 15.1 | 43 | It stays for scripts. It would take a tenth of the 0.15 ms that a duplicate should cost. |
| **A sequence of MessagePack arrays** | 6.1; 5.1; 8.1 | 21 | Chosen. The peers already use the generator, contents are decoded without a copy, and most languages have a library. |
| tar or multipart | Not built | | A tar entry has at least 512 bytes of header, and neither has a field for a file's status. |
| HTTP/2 streams | Not built | | Each file would keep its goroutine, context and headers. |

- The body is a sequence and not one array, so a reader can use each result as it arrives, and request only the rest after a failure.
- A request with unknown fields is refused, because they might be conditions. A result may gain fields.
- A save takes two requests, hashes and then missing bytes. One bidirectional stream would save a round trip, but would hold
  state on a node while the client reads files. With at most 128 KiB of content, the client sends the bytes at once.
- The client has no fallback to the old routes, so nodes must be upgraded first.

## Directories

A marker for every directory would add 710 paths to the 4,355 files of Go's `src/cmd`, and show in every listing. So only
empty directories and those with an unusual mode get one. The first version had a bug: a directory that was once private came
back private for ever, because no later `put -r` touched its marker.

| Fix | Verdict |
|---|---|
| List the prefix, and update the markers found | The prefix may be far larger than the tree, and the token may lack `read`. |
| Delete the marker of each ordinary directory | It needs the `delete` grant, and fills the trash. |
| **Save each ordinary directory with `If-Match: *`, if the prefix has any path** | Chosen. A new prefix costs one empty listing. |

Use on a real cluster also found that `os.Chtimes` turns the year 2400 into 1901. Reading found that one vanished file failed its
whole batch.

## The client's CPU

Shares of `perf` samples for the 4,355 files (49 MiB) on the 2-core VM. We had expected JSON and allocation to lead.

| Command | µs for each file | Largest shares |
|---|---|---|
| `put -r`, duplicates | 71 | Opening and reading 26%, the walk 19%, SHA-256 18%, all requests 7% |
| `get -r` to tmpfs | 169 | Creating, writing and renaming 38%, zstd 17%, listing and creating directories 9% |
| `get -r`, unchanged | 56 | Reading and hashing the local files 43%, opening directories 12% |

The only plain waste was that `get -r` walked the whole path of each directory four times. It now opens a directory from its
parent's handle: 1,611 `openat` calls instead of 1,971 for 1,502 files. A new file is still hashed twice, since it may change between
the two requests.

## `get -r` to a disk

On a 32-core VM, four parallel `get -r` cost 1.8 ms of client CPU for each file. We guessed that up to 128 writers contend for the
kernel's lock of one directory. The same load, four times Go's `src`, on an 8-core VM whose ext4 has no journal:

| Option | Elapsed, s | Client CPU, s |
|---|---|---|
| 128 writers | 5.3; 5.1 | 27.6; 27.7 |
| 32 writers | 4.9; 4.9 | 26.4; 26.2 |
| 8 writers | 8.0 | 33.8 |
| **128 writers, and a mutex for each directory around create and rename** | 4.4; 4.8 | 24.0; 26.3 |
| The mutex, and at most two directories at once | 5.2; 4.7 | 28.1; 26.1 |
| No fsync, which is unsafe | 2.5 | 15.0 |
| Later, alternately: 704c5f7's client | 16.1; 14.9; 12.1 | 60.0; 62.6; 51.7 |
| 128 writers | 6.6; 7.3; 6.6 | 37.9; 44.2; 38.2 |
| **With the mutex** | 6.6; 6.4; 6.5 | 39.4; 38.7; 37.7 |

The mutex won four of five pairs, by 7% on average. The profile did not confirm the guess on 8 cores: it showed page allocation (16%)
and wake-ups (20%), and no lock among its first nine entries. The mutex has not been timed on 32 cores. The fsync of each file is half of the time;
[one `syncfs`](recursive-get.md#the-fsync-stays) could save at most that.

## Backup

`create` first copies the missing small contents with batch reads. The old code for one file then finds them stored, and handles
whatever has changed, is lost or is large. `restore` uploads one file for each content, and links the others.

Three alternating runs with 1,502 files (4.4 MiB), three nodes and the target on tmpfs, on the 2-core VM at a load average near 40:

| Command | Version | Elapsed, s | Client CPU, s | Nodes' CPU, s |
|---|---|---|---|---|
| `create` | single requests | 2.08; 1.24; 1.10 | 0.52; 0.31; 0.29 | 0.53; 0.33; 0.32 |
| | batches | 0.72; 0.58; 1.63 | 0.22; 0.13; 0.33 | 0.09; 0.09; 0.54 |
| `restore` | single requests | 1.59; 1.11; 3.38 | 0.33; 0.23; 0.48 | 0.84; 0.53; 1.74 |
| | batches | 0.45; 0.42; 0.76 | 0.07; 0.07; 0.11 | 0.21; 0.13; 0.34 |

The third `create` with batches was the slowest of all, for no known reason. The restores found their contents still stored.
