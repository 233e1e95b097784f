# Registry: an index keeps its children

## Problem

A child manifest could be deleted while an index listed it, which broke an acknowledged image. The
push and the delete write different paths, and the volume has compare-and-swap on one path only.

## Options

The first three were rejected without being built.

| Option | Counterexample |
|---|---|
| The index writes a parent entry and reads the child; the delete lists entries and unlinks | The delete lists, the whole push runs, and then the delete unlinks. |
| The delete also writes a "deleting" mark that pushes respect | A dead node's mark blocks pushes until a sweep, and removing it needs a fence anyway. |
| Serve a child from the index's pin, like a layer | The child's layers belong to the child's generation, so an index would have to pin its whole tree. |
| **The index writes a parent entry and then rewrites the child** | Chosen |

A delete is already conditional on the version of the child that it read before it listed the entries,
so the rewrite fails it. The rewrite is a link, so it also notices lost bytes. An index costs three more
writes for each child; an image costs none.

The same rewrite closed an older leak, which `TestSweepDuringDelete` reproduced: a sweep resolved the
intent of a paused delete, the delete then applied, its node died, and the pins stayed for ever.

## Indexes of disk format 1

They have no parent entries. Reading all of them on each delete needs no writes, but makes the clean-up
of a repository quadratic. A background migration leaves children unprotected until it ends. So the
first delete in a repository upgrades its indexes.

## Blobs in an index

BuildKit's `cache/remotecache/export.go` lists layers and a cache config under `manifests`. containerd's
pusher and crane send an item as a manifest only if it has a known manifest media type. distribution asks
only whether the digest exists in its manifest store, whose older versions also searched the layer links.
Media types alone would refuse a child of a custom type, which format 1 accepted, so an item of unknown
type is looked up as both.
