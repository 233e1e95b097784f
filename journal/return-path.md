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
