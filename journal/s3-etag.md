# The ETag of an S3 object

## Problem

In Amazon S3, the ETag of a plain upload is the MD5 of its bytes, and some clients use it as a
content hash. The volume knows only the SHA-256.

## Measurements

CPU time on a 2-core AMD EPYC VM that other jobs saturated; three alternating runs.

| Work | Runs |
|---|---|
| SHA-256 of 1 MiB | 0.75, 0.76, 0.75 ms |
| MD5 of 1 MiB | 1.72, 1.71, 1.71 ms |
| Duplicate PutObject of 1 MiB, client and three nodes in one process | 6.7, 6.9, 4.7 ms |
| The same with `Content-MD5` | 8.3, 6.7, 7.1 ms |
| Duplicate PutObject of 16 KiB | 2.0, 1.5, 3.0 ms |
| The same with `Content-MD5` | 1.7, 2.3, 2.7 ms |

The whole-request figures are too noisy to show a difference at 16 KiB. The hash figures are
stable: MD5 would multiply the hashing time of every upload by 3.3, and limit one stream to 0.6 GB/s
even on a core of its own.

## Options

| Option | Result |
|---|---|
| Always MD5 | The cost above, for every client. A file that is linked by hash, or saved through another front end, still has no MD5 unless every front end computes one and the index stores it. |
| Always SHA-256 | Free. rclone accepts 64 digits but then has no hash, so `rclone check` compares only sizes, even for its own uploads. |
| SHA-256, with a declared MD5 returned in rclone's `X-Amz-Meta-Md5chksum` | Costs rclone a HEAD per object, and shows other clients metadata that nobody set. Not built. |
| **MD5 if the upload had `Content-MD5`, otherwise SHA-256** | Chosen. That header has to be verified in any case, so no hash is added, and rclone sends it by default. |

A multipart upload whose parts all had `Content-MD5` gets S3's `MD5-N` form, from the parts' digests.

## Consequences

- The namespace evaluates preconditions on fingerprints. A condition that may hold an MD5 costs one
  more read, which translates it. Both hashes name the same bytes, so the translation has no race.
- A body with `Content-MD5` is never skipped, because an unverified MD5 must not become an ETag.

## rclone and objects without an MD5

The first version left rclone without a hash for objects that other tools had saved, and documented
that. This was a mistake. With rclone 1.73.3, a natively saved file and a local change of the same size:

| Command | Result | Cause, in rclone's `fs/operations` |
|---|---|---|
| `rclone sync` | Right | Different times and no hash count as different. |
| `rclone sync --checksum` | The change is missed, silently | No hash counts as equal. |
| `rclone check` | "0 differences found", "1 hashes could not be checked", exit status 0 | The same. |

The last is a wrong result with default settings. If an ETag is not 32 hexadecimal digits, rclone
sends HeadObject and reads `x-amz-meta-md5chksum`, so the MD5 can be supplied at that point.

| Option | Result |
|---|---|
| Cut the SHA-256 to 32 digits | rclone would take it for an MD5, and report every file as different. Not built. |
| Compute the MD5 in every HeadObject | awscli sends one before each download, which would then read the object twice. Not built. |
| Store the computed MD5 in the object's link | A read would change the modification time, and so postpone retention. Not built. |
| **Compute it for rclone's `User-Agent` only, and cache it by fingerprint in a hidden file** | Chosen. Saves and other clients pay nothing. |

`rclone md5sum` of 256 MiB took 1.8 s at first and 0.2 s from the cache, once each on a busy 2-core VM.
The cost is that rclone sends the same request to learn a modification time, so a first `rclone sync`
or `rclone lsl` can read all of those objects. The limit of 5 GiB keeps one request at about 9 s of MD5.
