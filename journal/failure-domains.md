# Hosts and zones that change

## Problem

A node was restarted with another member's `--host`. 12 of 100 files kept both replicas on one host for over
10 minutes, and `status` was healthy. Placement was checked only when a replica was made. `--host` also
defaulted to the host name, which differs between containers.

## Who finds misplaced content

| Option | Verdict |
|---|---|
| Index leaders compare successive member lists | Misses a change during an election. |
| Each new index leader scans its shard | The cost follows all data, at every failover. |
| Each index shard stores the last host and zone of every node | Needs a row for each node in each shard, and misses a late `Commit` from a stale coordinator. |
| Each node checks its own blobs | Kept. A host or zone changes only with a start, after which the node passes over its blobs. A new blob is checked by the lookup that confirms it, so a stale coordinator costs no further query. |

The other options were not built. The check of new blobs also moves a replica that a save put in the same
zone because the other zone was slow.

Rebalancing by disk usage could move the only replica of a zone into the other, and this check would move
it back. Rebalancing now leaves such a replica in place.

## The default host

| Identifier | Verdict |
|---|---|
| Host name, `/etc/machine-id` | Belong to the container or its image. |
| The firmware's UUID | Only root can read it, and some machines have none. |
| The kernel's boot ID as the host | Shared by containers, but changes with each reboot, and `node drain store-4` would stop working. |
| A node adopts the host of a member with its boot ID when it registers | The name stays after either node moves to another machine. |
| Members record their host name and boot ID, and each mirror derives the host | Kept. Nothing derived is stored, and a machine with one host name keeps it. |

A new boot ID does not delay readiness, because a rebooted node must serve while control has no quorum.
Two containers would look like two hosts between the registration of the first and of the second, so the first
[passes its boot ID on](bugs/rebooted-machine-got-two-voters.md). Saves also [check it](bugs/rebooted-containers-counted-twice.md).

## A finding that was dropped

One seed in 15,000 kept both replicas in one zone for good. Both holders audited the entry after the second zone
had returned, and neither found it misplaced. The check ignored a holder that was recorded as dead, and nothing
repeats an audit when such a node returns. Dead holders now count. By the code, an index leader with an older view of
the zones could also drop the one repair that a new blob requests, so a misplaced blob now stays pending.
