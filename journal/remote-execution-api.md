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
actions that copy 952 MB of Go archives, against 4 nodes. The systems alternated, on an empty cache each time.

| Build, first version | dedupvol, s | bazel-remote, s |
|---|---|---|
| Cold | 4.90, 3.84, 3.75 | 4.09, 3.89, 4.33 |
| Warm, all outputs | 1.88, 1.81, 1.84 | 1.59, 1.24, 1.25 |
| Warm, no outputs | 0.77, 0.70, 0.64 | 0.77, 0.65, 0.78 |
| New keys, identical outputs | 2.26, 2.23, 2.21 | 2.19, 2.12, 2.71 |

The worst gap was the download. `net/http` makes a system call for each frame of 16 KiB, and prepares the next only afterwards. A queue that sends many frames
at once raised 16 downloads of 1 MB on one connection from 419, 454 and 370 MB/s to 595, 475 and 549, with client and nodes on 4 busy cores.

## What remains

A node decodes and hashes each block before it sends the stored frame, and bazel-remote verifies nothing: 4.4 against 0.8 CPU seconds in the warm build.
