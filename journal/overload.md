# Overload of a whole cluster

## Problem

At six times the design peak on 96 hosts, the machines were 3% idle, the p99 of a save was 25 s, and the nodes held 379 elections in 25 s. Each
coordinator admitted 2,048 requests, whatever its processor could do. The [routers' limits](leader-overload.md) protect one leader, and not a cluster in which every node is busy.

## The question for separate machines

On three cores of one machine, the load generator saturates before the nodes, and no election occurs. With a core for each node, and hosts of different speeds: how much
of its capacity does a cluster serve at twice that load, how soon does it refuse the rest, and does it elect? 48 nodes on 12 VMs should show that.

## Design

| Option | Verdict |
|---|---|
| A fixed limit for each core | Not built. Requests over 60 ms of distance, or from slow clients, would reach it on idle processors. |
| Refuse with a probability that follows the scheduling delay | Not built. It refuses bursts and closed loops, which only need to wait. |
| The node's own processor as the signal | Not built. Most of a node's work comes from its peers, so the fastest hosts would go on overloading the slowest. |
| A limit of the completion rate times a target latency, while over a tenth of the leaders' answers report an overload | Kept. It is Little's law, with no step sizes to tune. |

The first queue had a timeout of 10 s, which fell to 100 ms once it had not been empty for 3 s. Each momentary gap restored the long timeout, those requests
then blocked the queue, and the p99 of successes still reached 10 s. A burst now has one deadline for all its requests, and ends only after a second without a wait.

With a fixed `Retry-After` of 1 s, a backlog of 25 s would make 25 attempts for each success. The Go client now doubles it.

## Measurements

48 nodes ran on 12 VMs of 4 cores, with five voters. They served `fleet` at 2,850 saves a second, with a p99 of 0.65 s and 9% idle time, which we take as the capacity. The overload offers 5,400 for
25 s, and the clients retry for 30 s. Reads follow only successful saves, so *work* counts a save as three other requests. It is the mean of the second to sixth windows of 5 s.

| One run each | No limit | Target of 200 ms, two runs | 100 ms |
|---|---|---|---|
| Work, over the capacity | 98% | 78%; 85% | 67% |
| p99 of a successful save at its coordinator, worst window | 11 s | 1.2; 1.4 s | 1.0 s |
| p99 of a refusal | Up to 13 s, as 503 | 0.3 s, but once 1.9 s | 0.3 s |
| Elections after a timeout or a lost quorum | 31 | 0; 0 | 0 |
| Saves logged with an unknown outcome | 6,138 | 305; 611 | 166 |
| Saves that failed after 30 s of retries | 0 | 0.4%; 0.8% | 1.0% |

The first run at 200 ms and the one at 100 ms are pessimistic, because machines that had finished stopped their nodes early.

**The limit costs throughput.** Long queues make large batches, and 20,000 refusals a second cost the nodes and the generators processor time. The target is
therefore 400 ms. The first 3 s count as a burst, in which refusals take up to that long.

With 400 ms and six voters, 96 hosts were offered 9,600 saves a second, well over twice their capacity, which that run did not measure. They acknowledged about 4,500 a second, with a p99 of 1.4 to 3.4 s at the
coordinators. One election followed a timeout, and 2% of the saves failed after 30 s of retries. [400 hosts](full-size.md#400-and-1000-hosts-with-six-voters) had more such elections. **No run has shown 90% of the capacity.**
