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
- rclone has no hash for an object that awscli uploaded, and says so. `rclone check --download`
  compares those. `scripts/test-s3-clients` covers both cases.
