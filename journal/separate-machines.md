# Separate machines in three zones

## Questions

One VM cannot answer these, because its nodes share their cores and one disk, and its network has no delay.

1. How much do encoding and repair delay small saves when each host has its own cores and disk, and what do the saves wait for?
2. With three zones 2 ms apart and limited disks, what are the p99 and the longest wait of small saves and reads while a
   host is destroyed and rebuilt? How do ad0dd7d and distributed MinIO compare?

Erasure coding and five voters need eight hosts, so the smallest cluster with equal zones has nine, and one client.
