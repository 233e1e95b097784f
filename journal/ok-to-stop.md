# Whether hosts can stop

## Problem

`status` gives the number of host failures that the cluster tolerates, whichever they are: two. A rack of eight hosts can
still stop at once if no content has more blobs there than its parity. The answer must be exact for those hosts, and cheap
with a billion blobs.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Compare the host count with the tolerance in `status` | It refuses every rack. While saves arrive, it also refuses every pair, because some content always has two replicas. |
| Accept one zone if no content is reported as misplaced | Unsound: content that cannot move to another zone is not reported. |
| Read every entry with a blob on the hosts | Exact, but a zone has a blob of nearly every entry. |
| Count the entries for each set of hosts | A further row for each save and repair, and nearly as many sets as entries. |
| **Classes first, then keys, then entries** | No new row. It reads only the entries at risk. |

## Design

A shard's classes give the lowest parity with one seek each. If that covers the nodes, nothing is scanned. Otherwise the
shard counts the keys in the nodes' partitions of the node table, and reads an entry only if its count exceeds the parity.
A query scans about 16,384 rows, so it holds no snapshot for long.

Three kinds of entry break the rule that the class gives the tolerance.

| Entry | Treatment |
|---|---|
| Two replicas that await their final scheme | They would lower the parity of the whole shard to 1, so they are read through their class. |
| Two concurrent uploads to the same two hosts | The class says four replicas. Such a `Commit` queues a repair, so all entries in that queue are read. |
| Written by format 1, and not yet classified | A shard without the marker of a complete classification reads every entry on the nodes. |

The check counts nodes and not hosts, so it stays exact after a change of `--host` has put two blobs on one host. A host with
more nodes than the parity pays for that with a scan of keys.

## Cost

`TestOutageReadsOnlyTheEntriesAtRisk` has 8,192 coded entries in three zones. For two nodes, and for a zone, the check reads
no entry. After one entry with three fragments in the zone is added, it reads that one.

`go test ./internal/service/index -run '^$' -bench Outage -benchtime 10x` has 100,000 such entries in one shard, on an
in-memory file system. These are three runs on a 2-core VM:

| Nodes | Keys scanned | Time |
|---|---|---|
| Two | 0 | 0.12 to 0.15 ms |
| A zone of four | 200,000 | 92 to 101 ms |

At that rate, a zone with a third of a billion blobs takes about 170 s of one core, which the index leaders share. That is an
extrapolation: no cluster of that size was measured, and its keys would come from a disk.
