# Spreading the reads of a hot file

After a layer is pushed, every node reads it from the same two hosts. The goal is that no host sends
more than ten copies when 100 nodes read.

`TestPullStormSpreadsOverPeers` makes 500 reads of a 41-block file through 100 nodes on the simulated
network, and counts the bytes that each host sends.

| Design | Copies from the busiest host | Copies in total |
|---|---|---|
| A cache with one fetch per node; simultaneous reads | 50.1 | 100.0 |
| With redirects; simultaneous reads | 3.3 | 100.5 |
| With redirects; reads spread over 1 s or 60 s | 3.3–3.6 | 101.9–102.5 |

A replica host remembers the last 32 peers that read a block. It serves the first three itself, and
names two random earlier readers to each later one. A named peer answers from its cache, or waits for
its own fetch, and never starts one. If both fail, the replica host sends the block. The choice is
random per block, so the load of a file averages out without a tree that needs repair.

The result needs caches that hold the blocks between two readers. Readers of a file much larger than
the cache that start far apart fall back to the replica hosts; that case was not measured.

One stream per block, rather than per read, costs a stream opening per MiB. In return failover,
hedging, caching and redirects are all decisions about one block, and share one code path.
