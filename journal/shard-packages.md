# The packages of a shard

## Problem

`storage/shard` had 9,100 written lines and four jobs. Every service that declared a command also saw the Raft host, and `Transaction` reached into the replica.

## Options

| Option | Result |
|---|---|
| Move only the router and the state machines' API out, and keep the rest in `shard` | Not possible. Both need the descriptors, and the host needs both, which is a cycle. |
| The same, with the descriptors in a new package | Not built. `shard.Key` and the kinds have 650 uses, which would all change. |
| **`shard` keeps the descriptors;** `routing`, `fsm` and `multiraft` import it in that order | Chosen. |

Three dependencies had to be inverted. A `Transaction` gets a function for the splits, merges and forced recoveries that involve other replicas. A machine's tasks moved to
`multiraft.HostedMachine`, since they need a leader. A request's origin is a function in its context, and no longer a replica.

## Costs

`fsm` exports what only the host may use, such as `WriteBackTable`, `StoreWrite` and the table of handlers. Most tests need a cluster, and stayed in `multiraft`. The golden files
name types, so those of version 4 were edited. No encoding changed.
