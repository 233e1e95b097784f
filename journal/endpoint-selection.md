# Which node a client calls

## Problem

The client rotated over its endpoints. So most requests needed a hop to the leader of their path, and a
short job opened a new connection for each of its first requests.

Unless stated, runs are on a 32-core VM with four nodes, in three alternating rounds.

## Calling the leader: removed

Added in db5c353, removed in b7217e9. A response header named the leader's URL. The client remembered it
by directory, if it was one of its preferred endpoints. All paths below are under one prefix. The VM's host
was overloaded in rounds 2 and 3, so only their CPU times mean much.

| Measure | Rotation | Leader |
|---|---|---|
| One client, p50 in ms | 2.08; 3.45; 7.04 | 1.97; 5.24; 4.05 |
| 512 clients, 70% duplicates, saves/s | 17,100; 4,734; 3,711 | 23,511; 4,074; 4,152 |
| the same, CPU of all nodes per save in ms | 1.22; 1.89; 2.18 | 0.81; 1.61; 1.55 |
| Reads/s | 28,259; 10,424; 5,917 | 31,226; 5,817; 13,756 |
| the same, CPU of all nodes per read in ms | 0.46; 0.55; 0.72 | 0.30; 0.40; 0.33 |
| CPU of the busiest node per new file saved and read back, in ms (a busy 2-core VM) | 0.86; 0.72; 0.68 | 1.09; 0.71; 0.74 |
| its share of all nodes' CPU | 26%; 26%; 27% | 43%; 45%; 39% |

It wins when the nodes share one machine, because the leader borrows the others' cores. On separate hosts
the busiest node is the limit, and it got no relief even with four nodes. The rest follows from the design
and was not measured:

- Rotation divides the work of HTTP, TLS and hashing by the number of hosts. The leader would do all of it,
  and receive every byte of the prefix.
- A coordinator keeps the first replica, so one disk would get half of all new small blobs of the prefix.
- A short job would pay a second handshake to save one hop.

The saved CPU time shows what the hop costs. That should be cut between the nodes.

## Staying on one connection: kept

While a client has one request at a time, its small requests stay with one endpoint for 10 s. Concurrent
requests, large uploads and requests beside an open read rotate as before.

The runs are `bench cron` over HTTPS, changed to give each agent all four endpoints. They used a prototype
without the 10 s limit, which a burst does not reach.

| Measure | Rotation | One connection |
|---|---|---|
| p99 in ms | 5,325; 1,772; 1,764 | 1,538; 878; 799 |
| CPU of all nodes per save in ms | 5.95; 2.88; 2.88 | 2.45; 1.69; 1.61 |
| CPU of the clients per save in ms | 5.11; 2.10; 2.40 | 1.50; 0.97; 0.90 |

Agents with a single endpoint reach 863; 660; 668 ms. The probable cause of the difference is that the others
hedge after 500 ms, and each hedge is a further handshake. On an overloaded 2-core VM, one run of 1,000 agents
in rotation failed 41 of 2,000 saves. With one connection none failed.
