# The sockets of queued uploads exceed a node's memory bound

**Open.** **Found by** a model's reading of admission, and then by a measurement on real processes.

**Symptom.** The process stays within its two caches plus 1 GiB. With the kernel's receive buffers, it does not. One of three nodes had 17 MiB of caches, on a VM with
64 GiB. Its clients sent 3 MiB of each upload and then stalled. The figures are peaks in MiB, from `RssAnon` and `ss -m`.

| Connections | Process | Sockets | Both | Largest socket |
|---|---|---|---|---|
| 5,000 new ones | 568 | 612 | 1,121 | 166 KiB |
| 16,000 new ones | 777 | 1,258 | 1,981 | 126 KiB |
| 1,000 that had each carried 16 MiB | 557 | 1,489 | 2,038 | 4.8 MiB |

The node survived each run, and saved a file afterwards. Linux bounds all sockets of a machine by `net.ipv4.tcp_mem`, there 9% of its memory, so the excess matters
mainly for a container with a limit far below its machine's memory. That was not tested.

**Cause.** The kernel accepts a window of each body before the node has seen the request, and enlarges the window of a fast connection.

**Tried** on bare loopback sockets, one run each. The limit was 8 KiB until the reader began, and then 4 MiB. Without one, a new socket held 125 KiB, a reused one 3 to 7 MiB,
and the next 64 MiB took 0.08 s.

| Limit | Unread bytes | Result |
|---|---|---|
| `SO_RCVBUF` once the request has arrived, as when it is queued | Unchanged | The bytes have arrived by then. |
| `SO_RCVBUF` on the accepted socket, before each request | 31 KiB new, 64 KiB reused | The new connection then stalled for over 5 s, presumably since the kernel drops what it has already invited. |
| `SO_RCVBUF` on the listener | 12 KiB | The handshake chooses no window scaling, so every upload is limited to 64 KiB for each round trip. |
| `TCP_WINDOW_CLAMP`, before or after | No fewer | |

**Not built.** Admission could charge each waiting request its buffer. All but 1,800 new connections, or 150 reused ones, would then get 429 at once instead of waiting, and
the 350 admitted transfers could still hold 1.7 GiB.

**Test.** `TestSocketsOfQueuedUploadsFitIntoTheMemoryForWaitingRequests`, expected to fail.
