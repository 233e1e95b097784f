# Messages per save

## Problem

With ad0dd7d, a host saved [45% as much](scale-measurements.md#messages-per-save) among 64 hosts as among 8. The goal is
85%. Those hosts had one core, of which a user-space network tunnel took more than the node.

## The question for separate machines

64 nodes on one 8-core VM get 30 saves/s each. At that rate heartbeats dominate and nothing is batched, so that VM
cannot answer this: with the same core for each node, and other cores for the network and the load generator, how many
saves does a host make among 64 and among 8, and which change narrows the gap?
