# Registry: claims for clients that name the digest last

## Problem

A push sends `HEAD` with the digest, then `POST` and `PATCH` without it, possibly to other nodes. The
claim taken by the `HEAD` lapses after 2 s unless the upload renews it.

## Design

A `HEAD` that misses leaves a marker under its token, repository and client address for 10 s. A `POST`
copies the newest 16 markers into its session, and each chunk renews those claims. Choosing at the
`POST` keeps a long upload from renewing the claims of later probes.

Each `HEAD` has a random claimant, because many agents can share a token and an address. skopeo sends a
layer's `HEAD` twice, and would wait for its own claim, so its claimant is its connection. If the second
`HEAD` uses another connection it waits again. That can happen with parallel layers, and was not measured.

## Measurements

One new image with one 8 MiB layer, pushed through all nodes. The processes ran on a 2-core VM that
other work kept at a load average of 35 to 86, so only the counts are meaningful.

| Setup | Uploads of the layer |
|---|---|
| Simulated time, 200 pushes at 1 MB/s, no renewal | 17 |
| The same with renewal | 1, in each of 10 runs |
| The same while a new cluster is still moving leaders | 1 or 2 |
| 4 node processes, 200 crane processes | 1, 1, 1 |
| 4 node processes, 50 skopeo processes | 1, 2, 1, 1 |
| 4 node processes, 200 `crane --verbose` processes | 8, 8 |

The last row was the first result. The guess was a claim that lapsed during the fsync. The client logs
showed instead that `--verbose` spent 7 to 9 s between logging a `PATCH` and sending it, so the holders
really stalled, and four rounds promoted 1 + 1 + 2 + 4 of them. Counting the fsync as progress was added
in the same step as dropping `--verbose`; its own gain was not measured.

An 8,390,119-byte layer saved with `dedupvol put`, S3 multipart and crane left 16,781,240 physical bytes:
two replicas, plus 1,002 bytes for those of the config and the manifest.
