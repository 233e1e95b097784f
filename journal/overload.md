# Overload of a whole cluster

## Problem

At six times the design peak on 96 hosts, the machines were 3% idle, the p99 of a save was 25 s, and the nodes held 379 elections in 25 s. Each
coordinator admitted 2,048 requests, whatever its processor could do. The [routers' limits](leader-overload.md) protect one leader, and not a cluster in which every node is busy.

## The question for separate machines

On three cores of one machine, the load generator saturates before the nodes, and no election occurs. With a core for each node, and hosts of different speeds: how much
of its capacity does a cluster serve at twice that load, how soon does it refuse the rest, and does it elect? 48 nodes on 12 VMs should show that.
