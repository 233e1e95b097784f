# A check of the build caches and the mount

A model that wrote none of it checked them on real processes, against the reference and the comments of `remote_execution.proto` and `bytestream.proto`.
The machine was busy, so no time was measured.

## Reported blobs under faults

`go test ./test/faults -run TestReportedBlobsStay -cache-faults 20 -cache-nodes 9` runs six clients that act as builds. Their rule keeps a reported blob for 6 s, and
otherwise deletes nearly everything at once, by size or by age. The prefix has a quota, a part with a trash and an immutable part, and its shards split at 200 rows. Each blob
that was stored, reported present or named by a hit is read 5.7 s after the start of that request.

| | Count |
|---|---|
| Runs, on 4, 6 and 9 nodes | 13 |
| Power cuts, pauses and partitions of a leader, kills of all nodes, and restores from the trash | 105 |
| Calls | 257,785 |
| Blobs that retention had deleted before their next use | 28,052 |
| Reads that returned the right bytes | 77,108 |
| Reads that were unavailable or timed out, and so show nothing | 9,480 |
| Reads that found no blob, all of which ended after the stated time | 26 |
| Wrong bytes, wrong results, undocumented codes, or deletes of an immutable or neighboring path | 0 |

With a shard that keeps a checked blob half as long, a run of 4 faults reported 347 absent blobs.

## Single checks that held

Each ran once or twice, on four nodes, with throwaway scripts.

| Subject | Check |
|---|---|
| Digests | 66 uploads with a flipped bit, a wrong length or broken zstd, from 1 byte to 64 MiB, got `INVALID_ARGUMENT` and stored nothing. |
| Limits | A frame that inflates to 1 GiB, in five calls; a message of 5 MiB; windows up to 128 MiB; 10,000 blobs in a batch |
| Names | 17 instance names, with dot segments, control characters, reserved words, and 955 and 956 bytes |
| Scope | Another instance and a token with only `write` learned nothing of three sizes of blob, from a check, a read, a hit, an empty upload or its status. |
| Resumption | Wrong offsets, compressed parts, a cancellation, a quota, an immutable prefix, and a killed and a paused node, on 70 MiB; four concurrent uploads with one UUID |
| Cost | 1,000 checks, hits and reads of one blob added one entry to the namespace's logs. |
| Clients | The 11 tests of `make test-cache-clients`; Bazel and moon over TLS; Bazel and Nx with a read-only token and a full quota, Nx with outputs up to 100 MiB |
| Backup | A restore paused the rule with a size, and `resume --dry-run` named what it then evicted. |
| Mounted trees | Four were replaced, deleted, expired and evicted. All were read whole 8 minutes later, three of them with a killed node, a paused one, or a restart of all. |
| Mount | 768 random ranges of six files up to 300 MB; 1,038 damaged cache files; four jobs with a cache of 16 MiB that was deleted each second; an expired token; a user without root |
| Guides | 34 shell examples of the guides and the CI guide, the latter with an OIDC token |

## Findings

| Finding | Outcome |
|---|---|
| Several caches under one quota evicted the wrong files or none, and kept files stopped the eviction for a quota. | [Fixed](bugs/eviction-under-a-shared-quota.md) |
| A mount returned bytes of a cache file that was damaged while it was open. | [Fixed](bugs/cache-damaged-under-a-mount.md) |
| A mount waited for its copies in other mount namespaces. | [Fixed](bugs/mount-waited-for-other-namespaces.md) |
| A hit named an inlined output that was no blob, and an upload from offset 0 lowered the committed size. | Fixed |
| The CI guide saved `upper/build` of an overlay, which silently lacks the outputs that a build leaves unchanged. Two other examples failed. | Corrected |
| A mount that is suspended for three minutes while its tree is deleted gives `EIO`. | The guide now says so. |
| 4,096 kept files at the head of a shard stop its eviction by size. | A [known issue](../docs/reference/known-issues.md) |
| A valid zstd upload above 2 MiB is refused if its first frame has a smaller window than a later one. | Left; the reference states it. |

Not checked: wrong clocks, stripes and forced recoveries under the gRPC load, overload, and the figures beside bazel-remote. The simulation's invariant has no quota.
