# Checking the promises under power cuts

## The question that only separate machines answer

Is every acknowledged byte and log entry really synced on a real kernel and file system?

`kill -9` keeps the page cache, so the process-level harness passes even if an fsync is missing. The
simulation drops unsynced writes, but on Pebble's in-memory file system: it runs neither direct I/O
nor `sync_file_range`, `fallocate` or `fdatasync`. One VM has one page cache, so it cannot drop the
unsynced writes of one node while the other nodes and the recording client continue. The smallest
cluster that can is four servers, so that one is not a voter of each shard, and one client.
