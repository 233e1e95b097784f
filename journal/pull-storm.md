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

## On 400 hosts

2,000 agents read a layer of 256 MiB in [34 s](full-size.md), and half of the machines had finished after 12. We did not trace that run. By the code, four things fail once the cores are saturated:

- A reader waits 50 to 400 ms for its route, and 400 ms for a cacher. After that it reads the blobs, so overload sends everybody to 20 hosts, whose hedges then decode from 16 fragments.
- Each block comes from another random peer, which costs a handshake in a large cluster.
- A block that has left its cacher is read from the blobs. The layer was just larger than the cache.
- Each read takes 36 leases, and each cached block is a fresh allocation.

## A tree of relays

[Reads](../docs/internals/reads.md#pull-storms) describes the design. These alternatives were argued, not built:

| Option | Why not |
|---|---|
| A chain | Every node would send one copy instead of none or two, but 400 hops take seconds to fill, and each slow node delays all later ones. |
| A tree for each stripe of blocks | It evens out the sending, but every node then depends on more ancestors. |
| A gossip of bitmaps, as in BitTorrent | Readers need their blocks in order, so the rarest block is of no use to them. |
| Readers in lockstep instead of a spill | The slowest client would set the rate of all. |
| Hotness by content | `aws s3 cp` reads 8 MiB ranges through many nodes. Each range would travel down the whole tree for one reader. |

**A wrong guess.** The first timeout was 1.5 s plus 400 ms for each level. A root that sent each block after 1 s never reached it, and no spare parent can be ahead of the root, so
`TestFaultyRelayCostsOnlyTime` took 21 s instead of 0.3. With 500 ms for each level, the root's children read the blobs instead. That costs two copies.

On the simulated network, 15 relays lose 0 s when one is killed or sends wrong bytes, and 0.7 s when an inner one is paused or slow. No node then sends more than 3.6 copies.

96 agents read a file of 96 MiB through 32 nodes with caches of 48 MiB, all on 4 cores of a busy machine: `bench pull --clients 96 --duration 1s --size 96MiB`, in two alternating runs. One copy for each node is 3.2 GB.

| | Redirects | Tree |
|---|---|---|
| The last read ends after, s | 11.6; 12.3 | **8.1; 8.2** |
| CPU of the nodes, s | 35; 37 | **19; 20** |
| Bytes between nodes, GB | 8.8; 8.8 | **3.7; 3.5** |
| The busiest node's, in copies | 4.9; 4.8 | 4.6; 2.9 |

## The last machines on 400 hosts

With the tree, [the last of 100 machines](full-size.md#400-and-1000-hosts-again) finished after 16.2 s. Each had 20 agents and four nodes on four cores. Its report has the time that it lost to other tenants in the first
second of the storm, and in the minute at the design peak of the same run.

| Machine | Finished after, s | Stolen in the storm | At the peak |
|---|---|---|---|
| The first | 5.3 | 0% | 1% |
| The 96th | 11.2 | 35% | 11% |
| The 97th | 12.4 | 40% | 50% |
| The 98th | 12.6 | 57% | 62% |
| The 99th | 14.8 | 55% | 62% |
| The last | 16.2 | 11% | 8% |

The median machine lost 10% at the peak. So three of the four that missed 12 s had half of their cores, and a machine's own agents cannot use another's: on four local cores, the agents' hashing and comparing took as much CPU as
all nodes together. The last machine was not starved in those samples. The reports name neither its parents nor its later load.
