# Request admission

## Problem

500 stalled range downloads took 2.1 GiB, 225 stalled listings 2.1 GiB, and 2,000 stalled uploads
1.9 GiB. Only buffered bodies had a budget. One token could occupy every slot, and a client without a
token every connection.

## Options

Only the chosen options were built. The others were compared by reasoning, with calculated figures.

| Sharing between tokens | Result |
|---|---|
| A fixed quota for each token | A lone token cannot use the node. |
| A token may hold three times what it leaves free | A lone token gets 75%, and three stalled tokens leave 1.6%. Kept for memory that nobody waits for. |
| A fair queue alone | Frees nothing while the holders are stalled, for up to 4.5 minutes. |
| Abort transfers below a minimum rate | Fails slow uploads, and a client can stay just above the rate. |
| **A fair queue that preempts the largest holder after 200 ms** | Chosen. A ceiling for 5 s keeps the victim's queue from taking the freed part back; without it, every request of the other token would abort one. |

| Memory of a large transfer | Result |
|---|---|
| Reserve its whole pipeline | 8 to 16 MiB each, so at most 56 transfers. |
| Wait for each block | A response can fail for overload after it has begun. |
| **Wait once for one block, and take more only if they are free** | Chosen: about 350 transfers. |

| Waiting while holding memory | Result |
|---|---|
| Rely on the timeout | Copies that each hold a download and need an upload stop the node for 10 s. |
| Never wait twice | Under another token's load, every growing buffer fails. |
| **Waiters may hold at most half of the memory** | Chosen. The same account bounds their headers and HTTP/2 windows. |

Uploads from peers have memory of their own, because two full nodes would otherwise wait for each other.

## Results

On a 2-core VM with a load average of 15 to 24 from other jobs. [The page on scale](goals-scale.md#stalled-requests)
has the current figures. The memory was then at most 1,045 MiB with 5,000 stalled requests.

| One 256 MiB file through curl, three alternating runs | ad0dd7d | With admission |
|---|---|---|
| Upload, s | 2.44, 2.67, 2.35 | 2.15, 2.29, 2.79 |
| Download, s | 1.79, 2.26, 1.62 | 1.88, 1.67, 1.58 |

Admitting a small request and reserving its buffer takes 2.1 µs and 4 allocations (`BenchmarkSmallRequest`).

The other token's requests all succeeded, but took up to 11 s together.

### Unsent bytes

On the nearly idle VM they still took up to 4.9 s. Linux accepted 3.9 MB for each client that read nothing, so
the node spent both cores on filling sockets, up to the kernel's `tcp_mem` pressure threshold.

| `TCP_NOTSENT_LOWAT`, 5,000 stalled downloads | Unset | 1 MiB | **256 KiB** |
|---|---|---|---|
| The other token's slowest round in each run, s | 4.9, 1.9, 3.1 | 1.6 | 1.4, 0.7, 1.4 |
| The kernel's TCP memory, MiB | 1,501 | not measured | 143–159 |
| Median of 7 downloads of 512 MiB over loopback, two series, s | 0.53, 0.49 | 0.53 (second series) | 0.56, 0.49 |

Stalled uploads still delay it by 2.2 to 5.3 s (the latter without this option, which affects only sending).
`/-/ready`, which is never queued, was as slow, so the cause is CPU saturation. Socket buffers then took 956 MiB.

## Mistakes

- The benchmark first measured the other token once, after 6 s, when an idle VM has almost filled the sockets.
- The queues were first bounded only by memory. With `--max-connections 64`, one token's queued requests
  held every connection, and another token waited 11 s. With a bound on their number it waits 1.4 to 2.5 s.
- The first benchmark read a 64 MiB file and reported 308 MiB, because the downloads shared cached blocks.
  A 1 GiB file gives 1,045 MiB.
- A reservation first counted as small by its own size alone. A document reserves 16 times its size, so one
  above 17 KiB queued behind its token's large transfers, while every large body kept the 64 KiB of small
  memory that its first buffers took. The size of the body now decides, and each buffer is reserved separately.
- The limit for small reservations was first 256 KiB. That is less than the listing of 8 paths with which the
  registry finds a blob, so a manifest push got 429 while large transfers held the memory.

## Not covered

- Sockets' receive buffers, and headers that net/http has not finished reading.
- The queue of an upload's MD5, at most 1 MiB, which drains when its client stalls.
- An HTTP/2 upload is charged a whole window even if it waits for `100 Continue`. About 165 large ones of a
  token can therefore wait on one node, against about 10,000 on HTTP/1.1.
