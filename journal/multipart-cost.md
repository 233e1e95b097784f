# The cost of a multipart upload

## Problem

`aws s3 cp` sends a file of 8 MiB or more in parts. Each part is coded and stored. The completion then reads all parts, hashes the whole with SHA-256 and MD5, and codes it again.
That took 20 to 24 ms of CPU for a MB, against 7 for one stream and MinIO's 5. A duplicate still stored all its parts, because those of the first upload had been reclaimed.
The registry's chunked uploads end with the same concatenation.

## Designs

| Design | Outcome |
|---|---|
| Open the next part while one is read | Kept |
| Code the whole at once after its alias has missed, without a spool | Kept |
| Reuse the zstd frames of the parts | Kept |
| No MD5 for the registry and the build caches | Kept |
| [Range parts](../docs/internals/front-ends.md#range-parts): store no part that an earlier object includes | Kept |
