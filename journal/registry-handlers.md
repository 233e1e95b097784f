# Registry: own handlers instead of a library

## Problem

The OCI distribution API has 14 routes. A library could parse them and leave only storage to us.

## Options

`cuelabs.dev/go/oci/ociregistry/ociserver`, at 328ff8e2c943, was read but not run.

| Finding in its source | Consequence here |
|---|---|
| A manifest is read with `io.ReadAll`, with no size limit | Needs a middleware in front |
| Errors from copying a blob to the response are dropped | A failed block verification would not reach the request log |
| Chunks are pushed into an `io.Writer` | `Volume.Put` pulls from a reader: a pipe, a goroutine and a copy per upload |
| A `PATCH` without `Content-Range` is passed on as offset 0 | The back end cannot tell an append from a repeated first chunk |
| Referrers are returned in one unbounded response | No paging |
| The back end sees a context, not the request | Tokens, the client address and the stall timeout need context values and a second middleware |

## Decision

Own handlers. Routing is one regular expression and one table, and authentication, ranges, conditional
reads and stalled bodies come from `internal/api`, as in the other front ends. Most of the package is
storage ordering, which a back end for the library would need too. Digests and manifest types come
from `go-digest` and `image-spec`.

The conformance suite at 97274622c111 passed 986 of 986 tests with none skipped, including its optional
tests of upload cancellation, digest headers and tag parameters. Its optional sparse manifests stay
off: we refuse a manifest whose content is missing. The suite requires SHA-512, and 416 for
`bytes=500-0`, which HTTP lets a server ignore.
