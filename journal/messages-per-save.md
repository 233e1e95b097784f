# Messages per save

## Problem

With ad0dd7d, a host saved [45% as much](scale-measurements.md#messages-per-save) among 64 hosts as among 8. The goal is
85%. Those hosts had one core, of which a user-space network tunnel took more than the node.

## The question for separate machines

64 nodes on one 8-core VM get 30 saves/s each. At that rate heartbeats dominate and nothing is batched, so that VM
cannot answer this: with the same core for each node, and other cores for the network and the load generator, how many
saves does a host make among 64 and among 8, and which change narrows the gap?

## Method

Whole runs of one variant after another differed by more than any variant did. An uncommitted patch therefore made all
nodes of a running cluster change their variant every 0.3 to 2 s, by the wall clock, and count in each interval. A *frame*
is a peer request, response or one-way message. *Writes* are all write system calls of the nodes.

The load is `bench sustained` with 4 KiB files and 32 clients for each node. Separate hosts had two cores, and the node
was pinned to one. The intervals of one variant differ by ±20% or more, so a difference below about 5% is noise.

## Fewer Raft messages did not give more saves

We expected Raft's messages to be the cost, since they are over half of all frames. Appends that only announce a commit
were gone already.

| Variant | Description | Added, removed |
|---|---|---|
| Quorum | An entry goes at once only to the followers that made the last commit. The others get merged appends, at once if a commit is late. | 2ed07d1, 43a5408 |
| Limit | A leader has one or two entries in flight. Later commands share the next entry. | c8c1815, 8b52a15 |
| Combined | A more eager Quorum, a limit of 1, and no empty append after a heartbeat | Not committed |
| Outbox | Combined, with one outbox pass a second instead of four | Not committed |

Each cell has 8 hosts (ten intervals) and then 64 hosts (five).

| Variant | Saves/s per host | CPU per save in ms | Frames | Writes | Log fsyncs |
|---|---|---|---|---|---|
| None | 431; 345 | 1.93; 2.33 | 13.5; 15.9 | 12.2; 15.0 | 0.83; 0.92 |
| Quorum | 432; 325 | 1.92; 2.48 | 11.6; 14.6 | 11.7; 15.7 | 0.83; 0.97 |
| Limit of 2 | 430; 333 | 1.89; 2.37 | 9.2; 10.3 | 11.5; 15.0 | 0.70; 0.64 |
| Limit of 1 | 440; 340 | 1.84; 2.31 | 8.2; 9.2 | 10.7; 14.3 | 0.58; 0.54 |
| Combined, only on 64 | 355 | 2.22 | 8.4 | 13.7 | 0.44 |
| Outbox, only on 64 | 365 | 2.14 | 8.1 | 13.1 | 0.43 |

Half of the frames bought 3 to 6%. The last row is flattered, because it pushes deliveries into the next interval.
A busy leader's appends already share their writes and fsyncs, since it has only four followers. Under load, Quorum also
deferred only a quarter of the appends, and not half.

Both committed variants have a price, so both were removed. Quorum leaves half of the followers unable to win an
election. On four nodes of an 8-core VM, a limit of 2 raised the p50 of `peak --rate 600` from 2.14 to 2.36 ms, and a limit
of 1 to 2.61 ms. With 64 clients they gave 5,667 and 5,488 saves/s against 5,859.

The unchanged code had a ratio of 80%. So the rise from 45% is not owed to these changes. The network now has a core of
its own, and 8 hosts have five voters and three replicas too.

## Calls that go to many peers

On 64 hosts a save makes 0.9 probes, 0.6 index calls and 0.8 calls for its second and third replica. Spread over 63
peers, they seldom share a write.

| Variant | Result |
|---|---|
| Probe the two nearest replicas, and the third only if one is late (dcd7dd6, removed in c9f98f4) | On 64 hosts that one shard limited: 0.62 probes for a save instead of 0.82, and 3.00 ms of CPU instead of 3.01. No gain on 8 nodes of one VM. |
| Seal on the same partner for 100 ms, so that seals share writes and fsyncs (not committed) | On 8 nodes of one VM: 3,777 saves/s against 3,728, and 11.0 writes against 11.2. Not run on 64 hosts. |
| Delay writes to fill them (not built) | Such a link carries a frame every 30 ms or so, and a useful delay would exceed the latency of a save. |

## What the counts did find

**Failure detection amplified an overload.** A call that was unanswered for 20 ms had every follower ping its leader. In a
saturated cluster that is most calls. The delay now follows the mean latency (62cc14a). On 8 nodes of one VM, the pings for
a save fell from 0.32 to 0.02, and the signals between followers from 0.39 to 0.03. One run gave 3,849 saves/s against
3,620, and a shorter one 4,518 against 4,754. On 64 hosts, CPU per save fell from 3.22 to 3.01 ms.

**An overloaded shard never split.** On 64 hosts, the one namespace shard made its leader slow. That leader handed over,
mostly within 5 s, and its successor began the two checks of 10 s anew. The cluster stayed at 7,700 saves/s. A slow leader now
checks twice within 0.5 s and splits first (a42bd47). The next run had 15 namespace shards and 22,000 saves/s after 45 s.

**The timer slack cost CPU.** It lets the Go runtime's monitor thread wake every 20 µs. The kernel's default saved 5% of
the CPU under load, and 16% with one client. It was restored in cfcd2f1.

## The final comparison

The [result](scale-measurements.md#replaced-runs) was 72%, with 16 KiB files and c9f98f4. We did not find out how much of
the difference from 80% is owed to the file size, to the hosts, or to the code that was added in between. A suspect is the
verdict on slow hosts: the saturated cluster gave it 47 times in three minutes, and each moves leaders.
[Without those verdicts](slow-hosts.md#a-saturated-processor), the rate was the same.

The same 64 hosts then formed eight clusters of 8. Four of those are discarded, because some of their hosts started early
and joined the large cluster as it shut down. The others had 480, 436, 409 and 477 saves/s per host. Their hosts had made
340, 354, 328 and 324 among 64, which is 75%. We released the hosts before the small clusters had read their files back.
