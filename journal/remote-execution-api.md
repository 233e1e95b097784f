# The gRPC cache for Bazel and moon

## Problem

Bazel could use only its HTTP protocol. For 685 MB of outputs that the cache already had, it uploaded all of them again, where bazel-remote got 1.7 MB. A hit
whose output was gone restarted the build, and moon disabled its cache. The goals, beside bazel-remote on the same cores: at most 10% more bytes, no longer
builds, 500,000 digests/s in `FindMissingBlobs` on 12 nodes, and no lost hit when a node is killed.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Transport | grpc-go's `ServeHTTP` behind the gateway | grpc-go's own transport needs whole connections. The connection limit, the drain, admission, TLS reloads and the logs would exist twice. It was not built, and is the lead for [small calls](#what-remains). |
| Dispatch | One table of methods, and a codec that leaves requests encoded | The generated stubs decode before the handler runs. 4 MiB of empty digests are two million structs, for which nothing could be reserved. |
| Paths | User paths, as in the HTTP protocol | Hidden paths are outside retention and quotas. A user path can hold other bytes, so each check compares the link's hash and size. |
| One upload of a blob | A claim on the path | The claim on the content would make a token that knows only a hash wait for other tenants' uploads, and so reveal them. |
| Existence | A linearizable read for each shard | A node could cache a link until its kept time. A client's delete would then leave hits without outputs. |
| Resumption | Parts from 64 MiB on | A committed size of 0 is valid, but a blob that takes longer than Bazel's 60 s is then never stored. A session in one node's memory fails behind a load balancer. Parts for all sizes would add two commands to each upload. |

## What failed

**A connection's window of 1 MiB defeated the claim.** `net/http` returns the window only as handlers read. One waiting upload stalled the holder on the same
connection until its claim expired, in 5 of 5 rounds of `TestConcurrentUploadsOfOneBlobSendItOnce`. A window of 32 MiB fixed that test. Bazel puts 100 streams on a
connection, so the window now covers all 250.

**One Bazel overloaded a node.** For a directory of 620 files of 1.3 MB, it started all uploads at once. A running upload holds about 6 MiB and a waiting one its
window of 1 MiB, so a node has room for about 250. The others were refused at once, used up their 5 retries in 3 s, and the action was never cached: 4,054 refusals
in two builds. A smaller window would slow every distant upload, and only move the limit. Refusals now wait for the end of another transfer, without holding memory.
That directory and one of 2,000 files of 300 kB then had 988 refusals together, and both were cached.

**grpc-go's buffer pool** has no size between 32 KiB and 1 MiB, and clears what it returns. That was 11% of the nodes' CPU time in downloads.

## Measurements

`scripts/measure-build-cache.sh`, on 32 virtual AMD EPYC cores with one disk: 16 for the client, and 16 for bazel-remote 2.6.4 or for all nodes. Bazel 9.0.0 ran 670
actions that copy 952 MB of Go archives, against 4 nodes. The systems alternated, on an empty cache each time. Other tenants of the host delayed its cores.

| Build, first version | dedupvol, s | bazel-remote, s | dedupvol, MB up and down | bazel-remote, MB |
|---|---|---|---|---|
| Cold | 4.90, 3.84, 3.75 | 4.09, 3.89, 4.33 | 237.5, 0.98 | 237.4, 0.59 |
| Warm, all outputs | 1.88, 1.81, 1.84 | 1.59, 1.24, 1.25 | 0.55, 200.4 | 0.50, 200.2 |
| Warm, no outputs | 0.77, 0.70, 0.64 | 0.77, 0.65, 0.78 | 0.34, 0.25 | 0.34, 0.24 |
| New keys, identical outputs | 2.26, 2.23, 2.21 | 2.19, 2.12, 2.71 | 2.05, 0.53 | 1.98, 0.48 |

**The bytes meet their goal, and the warm build misses its time by 0.3 to 0.6 s.** My guess was `net/http`, which makes a system call for each frame of 16 KiB, and
prepares the next only afterwards. A queue that sends many frames at once raised 16 downloads of 1 MB on one connection from 419, 454 and 370 MB/s to 595, 475 and 549,
with client and nodes on 4 busy cores. It did not visibly shorten the build. That second run had 999 MB, and its cores waited for the host almost four times as long:

| Build, with the queue | dedupvol, s | bazel-remote, s |
|---|---|---|
| Cold | 5.05, 3.82, 8.15 | 3.75, 8.30, 7.05 |
| Warm, all outputs | 1.99, 1.86, 2.36 | 1.40, 2.15, 1.92 |
| Warm, no outputs | 0.93, 1.24, 1.05 | 0.62, 0.91, 0.99 |
| New keys, identical outputs | 2.44, 5.11, 3.78 | 2.21, 4.20, and one that the run's timeout ended |

For `FindMissingBlobs`, 48 clients sent calls of 1,000 digests over 50,000 blobs, with a skew and 5% misses, and checked each answer. The 12 nodes shared 16 cores.

| Thousand digests/s, by time after the upload | 0-5 s | 5-10 s | 10-15 s | 15-20 s | 20-25 s |
|---|---|---|---|---|---|
| Run 1 | 425 | 687 | 699 | 768 | 869 |
| Run 2 | 656 | 844 | 858 | 660 | 689 |
| Run 3 | 531 | 805 | 899 | 793 | 873 |

bazel-remote, which answers from memory, reached 843 to 909 in one run. Two earlier runs of only the first 4 s gave 640 and 299, against its 682 and 766. A minute
after the upload, a profile showed the load on all 12 nodes, at 13 µs for each digest, of which Pebble's lookups were a third. A cache that exceeds Pebble's
block cache was not measured.

## What remains

- A node decodes and hashes each block before it sends the stored frame, and bazel-remote sends its frames unread: 4.4 against 0.8 CPU seconds in the warm build. Spread over
  Bazel's 16 jobs, that would explain about half of the gap. Clients verify the digest too, but a node that sent unverified blocks could not switch to another replica.
- A later profile of the warm build had 3.1 CPU seconds on the four nodes: 25% for zstd, 19% for SHA-256, 13% in system calls and 12% in the gRPC handlers. No other cost stands out. Only
  a stored checksum of each frame could replace the first two, which changes the disk format. A checksum in the memory of the node that took the upload would help only a benchmark, whose client reads from that node.
- Small calls cost more. With blobs of 4 kB in one run, 48 clients read 7,000 a second against 17,400, and wrote 2,400 against 3,200. One client took 1.8 against 0.5 ms
  to read, and 6.0 against 2.8 ms to write. `net/http` and grpc-go's handler transport are about a third of a read's CPU time.
- A burst of uploads raised a node's peak memory to 1.2 GB. [A later review](bugs/http2-streams-outside-admission.md) found four gaps in admission.
