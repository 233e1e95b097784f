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

**Considered, and not built.**

| Option | Reason |
|---|---|
| A fixed `SO_RCVBUF` | 16,384 connections would fit into 224 MiB only with 14 KiB each, which limits an upload to 14 MB/s at a round trip of 1 ms. |
| A smaller buffer while a request waits | The bytes have arrived by then. |
| Charging each waiting request its buffer | All but 1,800 new connections, or 150 reused ones, would get 429 at once instead of waiting. The 350 admitted transfers could still hold 1.7 GiB. |

**Test.** `TestSocketsOfQueuedUploadsFitIntoTheMemoryForWaitingRequests`, expected to fail.
