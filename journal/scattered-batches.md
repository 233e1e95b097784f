# Batches that reach every index shard

## Problem

Fingerprints are hashes, so a batch of 200 files sends a lookup and a `Commit` or two to nearly every index shard. Each `Commit` got a log entry of its own, with six messages and four fsyncs.

## Shared entries

While an index leader has two unapplied requests, further ones wait for those and share the next entry. Two that overlap by chance do not wait, and at the design peak a shard
gets four a second. The wait ends after 20 ms, for voters that are far apart.
