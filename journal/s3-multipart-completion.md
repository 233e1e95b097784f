# Completing a multipart upload across shards

## Problem

The marker of an upload and the path of its object are in different shards, and there is no
transaction across shards. Clients retry a completion on any node, and abort after a timeout.

## Options

The first two were rejected on paper.

| Option | Defect |
|---|---|
| Concatenate at the object's path, then delete the marker | An abort during the concatenation is acknowledged, and the object still appears. A retry after a lost response gets `NoSuchUpload`. |
| Lock the marker, then concatenate | A node that dies in a long concatenation leaves an upload that cannot be aborted, unless the lock has a lease. |
| **Concatenate at a hidden path, commit the marker, then link** | Two more saves and one more delete per upload. None of them moves bytes. |

The commit and the abort are both conditional on the marker's version, so exactly one succeeds. The
final link has an idempotency key derived from the committed marker, so a retry cannot overwrite a
later write. If the link's precondition fails, that result is recorded under the same key, which
makes it safe to reopen the upload. Parts are concatenated by fingerprint, so a part that is uploaded
again meanwhile cannot change the result.

A node that dies between the commit and the link leaves an upload that a retry completes, but that
cannot be aborted. Without a retry, its files expire like those of any abandoned upload.

`internal/api/s3/complete_test.go` runs an abort, a second completion, a part upload and a failure
before each step.
