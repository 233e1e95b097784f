# Registry: keeping layers without transactions

## Problem

A manifest must keep its layers, other blobs must expire, and a node may die or pause between any two
writes. The volume offers compare-and-swap on one path, and expiry.

## Options

The first five were rejected by counterexample, without being built.

| Option | Counterexample |
|---|---|
| Mark and sweep | Needs a read-only period or a timing assumption, and reads every manifest. |
| Manifest first, then permanent links (pins) | After a crash the manifest is visible and its layers expire. A retrying client sees it and skips the push. |
| Pins first, then the manifest | A crash leaks the pins for ever. |
| Pins named by the manifest's digest | A slow delete removes the pins of a later push of the same manifest. |
| An intent record and a sweeper, alone | A paused node commits after the sweep, or writes a pin that nothing names. |
| **Placeholders, an intent, and pins named by the attempt** | Chosen |

A push writes expiring placeholders, then the intent, then fills the pins and finally the manifest, each
conditional on its placeholder. Settling an intent deletes the manifest's placeholder first, so no clock
affects safety. The cost is two writes per layer, in parallel, plus four per manifest. Concurrent pushes
of one manifest through a node share one attempt, and a push of an existing manifest writes only its tag.

## Evidence

`generation_test.go` injects a crash, a sweep or a rival request before each write. Each safeguard was
removed in turn:

| Removed | Failing tests |
|---|---|
| Precondition on filling a pin | `TestLayerDeleteDuringPush`, `TestSweepDuringPush` |
| Precondition on the commit | `TestSweepDuringPush` |
| A random ID per attempt | `TestPushDuringManifestDelete` |
| Settling in the sweep | `TestCrashDuringPush`, `TestCrashDuringDelete`, `TestSweepDuringPush` |
| Second pass of a blob delete | `TestLayerDeleteDuringPush` |

## Accepted anomalies

- A tag names a digest, not an attempt: otherwise a delayed write could replace an acknowledged tag with
  a dead one. So a manifest that is pushed again before its delete finishes may keep its old tags.
- A tag written just after its manifest was deleted is never reported. Its empty file stays until the
  next read of that tag or listing of the repository.
- A blob delete that loses against a concurrent push is refused, but has ended the blob's own lease. The
  blob then lives only as long as that push's pin.
