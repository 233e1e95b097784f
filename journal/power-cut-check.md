# Checking the promises under power cuts

## The question that only separate machines answer

Is every acknowledged byte and log entry really synced on a real kernel and file system?

`kill -9` keeps the page cache, so the process-level harness passes even if an fsync is missing. The
simulation drops unsynced writes, but on Pebble's in-memory file system: it runs neither direct I/O
nor `sync_file_range`, `fallocate` or `fdatasync`. One VM has one page cache, so it cannot drop the
unsynced writes of one node while the other nodes and the recording client continue. The smallest
cluster that can is four servers, so that one is not a voter of each shard, and one client.

## Result

Four 2-core servers ran the production binary with `--epoch-interval 1s --reclaim-delay 0s
--dead-timeout 10s --content-cache 0`, and a fifth VM ran `TestExternalCluster` for 150 s. Each power
cut discarded the writes without an fsync, and the node restarted a second later.

| Measure | Value |
|---|---|
| Power cuts | 9 of one node, 8 of all four |
| File operations, all linearizable and with correct bytes | 65,716 |
| Operations on which the Go client gave up | 0 of 24,235 |
| `fsck --verify` passed | 3.4 s after the load |
| `physical_bytes` reached 0 | 39.5 s after the deletes began |

As a control, a binary whose file syncs did nothing got one power cut of all nodes. None of the four
could open its metadata store again, so the cuts do discard unsynced writes.

These cuts tear no 4 KiB block, and any fsync on that file system also persists earlier creates and
renames. A missing directory sync is therefore visible only in the simulation.

## Repeat after direct I/O

The same run was repeated for 330 s on commit 50f1b31, whose load also fails on a lost upload. It
passed with 19 cuts of one node, 11 of all four, and 135,045 file operations. `fsck --verify` passed
5.6 s after the load, and the blob files ended at 0 bytes. The Go client gave up on 1 of 50,969
operations: a read broke, and its path had changed when it resumed.

## Repeat on format 2

On commit 785a4ef, five servers had 10 cuts of one node and 13 of all five in 200 s. The load passed, with 61,737 successful
operations through the Go client, plain HTTP, S3 and the registry. The cluster converged 4.8 s after the load, and `physical_bytes`
reached 0 after 45.6 s.

## Repeat on format 3

On commit 4744cd3, four 1-core VMs ran two nodes each, as eight hosts with one `--shared-disk` each and `--split-rows 400`. They had 11 cuts
of one VM and 13 of all four in 240 s. The load passed, with 28,324 successful operations. The cluster converged 11.1 s after the load,
and `physical_bytes` reached 0 after 23.1 s.
