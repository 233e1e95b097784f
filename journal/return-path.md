# Responses on the connection of their message

## Problem

On 400 hosts, the kernel and the tunnel took 70% as much time as the nodes. Their work follows packets, and our counters show only frames. `ss` on a local cluster showed
11 packets without data for a request, beside its 13 to 15 frames.

Two nodes have a connection in each direction. An append took the leader's, and its response the follower's, so TCP acknowledged each by a packet of its own. Neither client received a
byte, so both also pinged their peers every two seconds.

## Options

| Option | Verdict |
|---|---|
| One connection for each pair of nodes | Not built. Simultaneous dials need a rule, and only the client checks that a connection is alive. |
| Appends as calls | Not built. Raft answers some appends twice or never, and each would hold a goroutine. |
| Datagrams for the witnesses and Raft | Not built. They need another open port, and their own authentication and rotation of keys. |
| **A response takes the connection of the sender's last message** | Kept. Only responses do, so appends keep their order. |

## Result

Four clusters of 40 nodes and about 110 shards ran `fleet` at the same time on a quiet 32-core VM, each on 8 cores, three times with another assignment of the variants. The packets are
`segs_out` less `data_segs_out` of all peer connections, in `ss --tcp --info`.

| For a request, at 180 saves a second | Without | With |
|---|---|---|
| Packets without data | 10.8; 12.0; 11.5 | 8.8; 10.1; 9.4 |
| Keepalive frames | 0.51; 0.56; 0.52 | 0.30; 0.34; 0.31 |
| CPU, ms | 4.11; 4.16; 4.38 | 4.07; 4.34; 4.06 |

That is 9% of all packets. On the loopback interface it saves no measurable time, and we did not measure it alone between machines. Each call and each hop of a chain still ends with an acknowledgement,
because the next packet on its connection is seconds away.

## Keepalives for witnesses

On 400 hosts, a request still caused 0.42 keepalive frames. The first and the last hop of a chain of witnesses use most of a node's 400 links every few seconds, and nothing returns on them. Two consecutive seconds with a message caused a ping. If a link
has a message every 4 s, that predicts 12 pings a second for a node, and the run had 16.

A link without an unanswered call now pings after five such seconds. By the same calculation that leaves a hundredth, plus the links to busy shards, which ping half as often. A dead connection that carries only messages is replaced after 8 s instead of 5.
Any call on it, such as the ping after a late reply, restores the old timing.
