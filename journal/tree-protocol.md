# The HTTP protocol of trees

This is part of the [design of trees](tree-reclamation.md), and follows its [rules of access](tree-access.md). `internal/api/wire/trees.go` has the messages.

## Requests

No node keeps state between requests, so each may go to another one, and may be repeated.

| Request | Effect |
|---|---|
| `PUT /v1/trees/PATH` with `X-Checksum-Deploy: true`, and the root node's `X-Checksum-Sha256` and `X-Content-Size` | Links the tree, with the conditions, attributes and idempotency key of a file's save: 201. The root must be held by the lease in `X-Tree-Lease`, or without one be that of `X-Tree-Base`. Otherwise, or if content lacks its margin, 404 `content_missing`, which leaves the key unused, and in the latter case has `MissingContent`. A success closes the lease. After 410, the client starts again with the same key. |
| `POST /v1/tree-lease` | Opens a lease, and returns the base's root node. |
| `PUT`, `DELETE /v1/tree-lease` | Renews or closes it: 204. This and the next three have `X-Tree-Lease`, and get 410 `lease_ended` after its end. |
| `POST /v1/tree-lease/stage` | Stages each node that lacks no child, and returns `MissingContent` for the others. |
| `PUT /v1/tree-lease/upload` | Stores and holds one file of any size: 204. |
| `POST /v1/tree-lease/read` | Returns nodes or small files of the base, concatenated and compressed. The client knows their sizes and hashes. |
| `GET /v1/trees/PATH?member=FILE` | Reads one file, with ranges and conditions as for `/v1/files`. With `X-Tree-Lease`, it reads that lease's base. |
| `GET /v1/trees/PATH?times` | The same for the file of modification times |
| `GET /v1/trees/PATH?list=MEMBER` | One JSON line for the member and each below it. An empty member is the root. |
| `GET /v1/trees/PATH`, or with `?tar=MEMBER` | A tar stream |
| `HEAD /v1/trees/PATH` | The JSON of a listing in `X-File-Description` |
| `PUT /v1/trees/PATH` with a body | Saves a tar stream. |

`/v1/files` lists, copies and deletes a tree as one path. A read of it gets 409 `is_tree`.

## A save

1. The client builds all nodes, and tries the `PUT` without a lease. An unchanged tree ends here.
2. It opens a lease, and reads those nodes of the base that its own tree lacks, unless it has them cached. That gives the changed files.
3. It stages the new leaves in parallel requests, with a proof for each changed file, or its bytes below 1 KiB. It repeats the refused leaves with the bytes of the missing files.
4. It stages the nodes above, and links the root.

A large file is uploaded as zstd frames of 1 MiB. A few kilobytes of those could make a node hash a terabyte of zeros, so the node limits the ratio to 256, and the client pads each frame to a multiple of 4 KiB.

## Choices

| Option | Verdict |
|---|---|
| Upload all files first, and then the nodes | Every file would get a hold, and so a second ref and its release. Only files that do not fit into their leaf's request do now. |
| The server computes the changed files | It spares the download of the old leaves, but finds no moved file, and the new leaves travel once more. |
| A read returns one result for each file | Each file would be its own zstd frame, which tripled the bytes of a `node_modules` against a tar.zst. |
| **A read names ranges of entries, and returns one compressed block** | Clients divide a tree at the same entries, so a node can cache the block for all jobs that read it. |
