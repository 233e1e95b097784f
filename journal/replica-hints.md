# A hint of replicas in the link

## Problem

A coordinator of a large cluster has seldom seen the content that it reads. Two thirds of the reads therefore asked an index leader, between the link and the bytes.

## Options

| Option | Result |
|---|---|
| The namespace leader remembers the blobs of recent links | Not built. It needs no format, but it ends with each election and split, and covers minutes of a busy shard. |
| The leader returns the bytes of a tiny file | Not built. It moves the bytes of the busiest prefix through its one leader, and only an eighth of the files of the mix are below 4 KiB. |
| The hint names only hosts | Not built. It saves 36 bytes, and needs a search by fingerprint on each read. |
| **The link stores two replicas** | Kept. About 56 bytes in the link of each small file, on each voter. |

Only content below 128 KiB gets a hint. It keeps its replicas until a repair or a move, while larger content may be coded within a minute, and would fail on its hint for ever.

A hint is never updated: that would be a write to each of a content's links. A dead, removed or slow host makes the reader ignore the hint at no cost. Two moved blobs cost two quick calls,
and the reader then caches the entry. The attempt has its own timeout and no refresh, so every error that a client sees still comes from the index's list.

A link that has overtaken its `Commit` is still checked against the index, which keeps its content findable by hash.

## Result

| | Without | With |
|---|---|---|
| Frames for a request, [20 nodes](request-wakeups.md#measurements), one run | 13.1 | 12.6 |
| A typical read on 96 hosts, from its link to its first byte; one run each | 2.0 ms | 1.0 ms |

Twenty nodes understate it, since each caches more of the popular content. In three zones, a third of the hinted reads have no replica in their own zone, where the entry would have named one.

The simulation's mutation `read-trusts-its-hint` reports the failure of a hint as the loss of the file.
