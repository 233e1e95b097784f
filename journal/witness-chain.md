# A chain of witnesses

## Problem

With six voters, a read asks three witnesses beside the leader. That was six of its eight frames for the link, and the largest single cause of frames: over a quarter of all at the
design peak. Each call also took a goroutine at the router and a worker at the witness. Two witnesses would not do, because a copied disk could then give a stale read.

## Options

| Option | Frames for three witnesses | Result |
|---|---|---|
| A call to each | 6 | Version 4 still uses it. |
| A one-way message to each, which the connection's reader answers itself | 6 | Built. No goroutine wakes at a witness. |
| **One message that visits them in turn** | 4 | Built and kept. The router wakes once. |
| The leader as the end of the chain | 3 | [Built later, and removed](#the-leader-as-the-end-of-the-chain). |
| The leader gathers reads for one ReadIndex round | 10, shared | Not built. By calculation, a wait of 2 ms would save under a fifth of the rounds, since few shards have two reads in that time. |

"Send one message through the witnesses of a read" has the first three behind a switch, and "Keep only the chain of witnesses" removes it.

A report is evidence only if it was made after the read began. A response proved that by its call. A chain has a random ID, which its router forgets at the first reply.
The endpoint sees only the last witness, so the router checks the others for a declared loss.

Three clusters of 20 nodes ran `fleet` side by side, [as below](request-wakeups.md#measurements), once:

| | Calls | Messages | Chain |
|---|---|---|---|
| Frames for a request | 14.3 | 14.5 | 12.6 |
| CPU for a request, ms | 4.08 | 3.94 | 3.96 |
| p50 of a read, ms | 5.7 | 5.5 | 5.4 |

The CPU times differ by no more than their noise. We kept the chain because a frame between machines also costs the kernel, which those figures omit.

**The price** is a second round trip for the link. On 96 hosts, a typical read spent 7.6 ms there instead of 6.4, in one run each on different VMs. The [hint](replica-hints.md) took 1.0 ms off its next step.
The chain could overlap the fetch of the content. That needs a link that is not yet confirmed in all layers up to the response, and we did not build it.

## Late witnesses

With six voters on 96 hosts, a request caused 0.63 heartbeats and as many responses, although [requests leave a shard idle](idle-writes.md). We attribute them to ReadIndex: one witness that was 20 ms late
ended the use of witnesses for 5 s, and the p99 of a bare round trip was 19 ms.

The wait now follows the node's suspicion delay. A failure costs 0.2 s of ReadIndex, and only a second one within 8 reads 5 s. The next run, on noisier VMs, had 0.40 heartbeats.
On 400 hosts it was 0.32.

A temporary build counted the causes in `scripts/local-fleet.sh --shards 80`, with 12 nodes and about 110 shards, for 16 s. Each round or tick sends five heartbeats. Each column is one run on a shared machine.

| | 6 cores, 60 saves/s | 2 saturated cores, 130 saves/s |
|---|---|---|
| Heartbeats for a request; in all | 0.27; 1,615 | 1.12; 13,138 |
| Linearizable queries | 4,140 | 8,952 |
| ReadIndex rounds | 210 | 1,390 |
| Queries with ReadIndex because the leader is on the caller's node | 209 | 740 |
| Queries with ReadIndex after a failure of the witnesses | 0 | 687 |
| Those failures: timeouts; refusals | 0; 0 | 216; 3 |
| Ticks of idle leaders because a follower or a read was late | 0 | 930 |
| Periodic ticks of idle leaders | 108 | 109 |
| Ticks of active leaders | 5 | 187 |

Without delays, requests cause heartbeats only through a local leader, which one query in 400 has on 400 hosts. Periodic ticks explain about 0.02 of the 0.32 there. Late witnesses and late followers remain, and locally
they caused about 38% and 52% of the other heartbeats, and active shards 10%. We infer the same causes for 400 hosts, where the p99 of a round trip was 52 ms, but did not count there.

We saw two remedies, and later [lengthened both waits](slow-cluster-backoff.md#three-further-waits) instead:

- A witness gets only the suspicion delay, and a timeout makes about three queries use ReadIndex. The router could keep accepting the late reply while it repeats the query, and not count it as a failure.
- One late follower makes its leader tick Raft, which sends heartbeats to all five. While the leader has its quorum, only the late one needs them.

## Checks

The simulation finds a router that ignores its chain (`read-without-witnesses`) at seed 157. Package tests cover a repeated reply, a chain that ends early and a lost witness.

## The leader as the end of the chain

The witnesses can carry the query to the leader, which answers the router: five frames instead of six, and one wakeup of the router instead of two. "Relay a query through its witnesses to the leader"
has that, for reads of up to 16 paths and six voters, and "Call the leader of a query directly again" removes it. The clusters of [return-path.md](return-path.md#result) compared them.

| For a request, three runs | Call beside the chain | Relayed |
|---|---|---|
| 180 saves a second: frames | 12.9; 15.6; 14.5 | 12.5; 14.5; 14.0 |
| CPU, ms | 4.07; 4.34; 4.06 | 4.29; 4.03; 4.13 |
| p50 of a read, ms | 2.87; 3.04; 2.75 | 3.49; 3.04; 2.98 |
| 520 saves a second, saturated: frames | 14.2; 13.3; 12.5 | 13.1; 11.9; 12.2 |
| CPU, ms | 3.41; 2.94; 2.73 | 3.66; 2.47; 2.85 |

It saves 0.3 to 1.4 frames, no packet without data, and no measurable time. Links that carry only one-way messages need keepalives, which took back 0.13 frames. A read has five hops in turn instead of four, and
the router can no longer tell a late leader from a late witness, so it repeats the query to a leader that may be overloaded. We kept the call.

We had priced a frame at 0.25 ms, by dividing a request's time by its frames and fsyncs. These runs differ by 3 frames and by less than 0.3 ms, so a further frame costs at most 0.1 ms.
