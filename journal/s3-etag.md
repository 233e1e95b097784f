# The ETag of an S3 object

## Problem

In Amazon S3, the ETag of a plain upload is the MD5 of its bytes. The volume names content by SHA-256.
For 1 MiB, SHA-256 takes 0.75 ms of CPU and MD5 1.71 ms (2-core AMD EPYC VM, three runs within 0.01 ms).

The first release therefore returned the MD5 only for an upload with `Content-MD5`, and the SHA-256
otherwise. The guess was that no client takes 64 digits for an MD5. That held for the clients tested,
but `s3cmd put` exited 2 with "MD5 Sums don't match".

## What clients compare

From their source. s3cmd 2.4.0, rclone 1.73.3, minio-go and mc were also run; the AWS SDKs below were not.

| Client | Compares an MD5 with the ETag of | Unless the ETag |
|---|---|---|
| s3cmd | uploads, parts, downloads, listings | has a dash |
| Java v1 (`SkipMd5CheckStrategy`), .NET (`AmazonS3ResponseHandler`) | uploads, parts, whole downloads | has a dash |
| Java v2 (`ChecksumsEnabledValidator`) | a PutObject without another checksum | is absent: a dash fails too |
| rclone | any object | is not 32 digits; it then reads `x-amz-meta-md5chksum` from HeadObject |
| rclone, for some providers | its multipart uploads, as `MD5-N` | |
| minio-go | nothing | |

None of these SDK checks covers a copy. An ETag is now the MD5, or the SHA-256 and `-1`. It follows from the
link alone: one that changed when the MD5 became known would look like an overwrite to a ranged download.

## Hashing an upload

| Option | Result |
|---|---|
| Hash in the goroutine that reads the body | The times to receive and to hash add up. Kept for when the node has no memory to spare. |
| No MD5 above some size | Fails Java v2, and moves the cost to the first HeadObject, which also has to read the bytes. Not built. |
| Hash in every front end | Limits native streams to 0.6 GB/s for a hash that they never use. Not built. |
| **Queue chunks of 64 KiB for other goroutines, at any size** | Chosen. The last chunk is hashed on demand, so a small duplicate is never hashed. |

`dedupvol bench --s3` against three node processes, with and without the hasher in otherwise equal builds.
Three alternating runs on a 2-core VM at a load average of 15:

| Measure | Without MD5 | With MD5 |
|---|---|---|
| One new 256 MiB PutObject, seconds | 2.1, 2.4, 2.8 | 2.8, 3.6, 2.6 |
| The same, CPU seconds of all nodes | 2.5, 2.3, 3.3 | 3.2, 3.1, 2.9 |
| New 16 KiB, p50 in ms | 15.1, 13.6, 18.5 | 19.8, 13.1, 15.6 |
| Duplicate 16 KiB, p50 in ms | 11.1, 12.3, 13.6 | 13.1, 8.9, 10.7 |

The hash figures predict 0.44 s of CPU for 256 MiB and 27 µs for 16 KiB. The first agrees with the runs,
and the second is far below their noise. With no idle core, the runs cannot show what the overlap gains.

## Content without an MD5

rclone counts a file without an MD5 as equal to any file of its size: `rclone check` exited 0 after a change.

| Option | Result |
|---|---|
| Cut the SHA-256 to 32 digits | rclone would report every file as different. Not built. |
| Compute it in HeadObject for rclone's `User-Agent`, up to 5 GiB, and cache it in a hidden file | The first release. It missed changes in larger files and under `--user-agent`, and read small files every time. |
| Hash all content in the background | Reads every byte again in clusters that never use S3, and HeadObject must still wait for new content. Not built. |
| After a timeout, answer 503, or 200 without the MD5 | The first fails downloads, and the second is the original fault. Not built. |
| **Compute it in the first HeadObject, under a claim, and keep it in the index entry** | Chosen. No task outlives its request: an interrupted one stores the hash state, and the retry resumes. |

`rclone md5sum` of 256 MiB took 3.1 s at first and 0.3 s afterwards, once each on the same VM. The cost is
that any client's first HeadObject can wait. One that asks for S3's own checksums does not, which exempts
downloads by awscli 2.36.

## Faults of the first design

- Every link took the MD5 from the index. A token without the `link` grant could then save a file
  natively and see from its ETag that the content was stored before. A link now takes that MD5 only if
  its save computed the same value or named the content by hash.
- Clients see `x-amz-meta-md5chksum` as user metadata, and may save it with edited bytes. rclone trusts
  it, so HeadObject replaces a stored MD5 with the true one.
