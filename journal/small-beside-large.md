# Small saves beside large files at full size

## Problem

On 400 hosts beside 230 real-sized saves a second, [the p99 of a small save](full-size.md#400-and-1000-hosts-again) was 8.7 times that of a bare round trip. The goal is 4.
We suspected the three fsyncs of each fragment, large writes ahead of the log's fsync, and the dials of streams.

## What that run shows

| p99 in ms | Design peak, small files only | Beside large files |
|---|---|---|
| Bare round trip | 67 | 101 |
| Bare fsync | 67 | 55 |
| New small save | 545 | 876 |
| Over the round trip | 8.2 | 8.7 |

- **Without any large file the ratio is already twice the goal.** The large files raised the round trip and the save alike.
- The disks were not slower. Fragments caused about 1.2 of the 8.1 fsyncs of a request.
- About three of four streams had to dial, 2.5 for a request. At under 1 ms for a handshake, that is a calculated 3% of the 74 ms of CPU of a request.
- A typical `resolve` took 28 ms, five times the median of a bare round trip. So messages probably also waited inside the nodes, which have two processors each.

## On one machine

`scripts/measure-interference.sh` runs 32 nodes with two processors each, four on each four cores. On a quiet 32-core VM, it made 200 small saves a second, first alone and then beside 30 of `fleet-artifacts`.

| p50; p99 in ms | Alone | Beside large files |
|---|---|---|
| Bare round trip | 0.09; 0.6 | 0.10; 1.1 |
| Bare fsync | 0.4; 1.3 | 0.6; 38 |
| Small read | 2.1; 4.7 | 2.7; 25 |
| New small save | 5.3; 12 | 7.9; 85 |

A small read waits for no fsync, and the machine was 60% idle, yet its p99 rose fivefold. The fsync is slow because 32 nodes share one disk, which the run at full size did not show with four.

"Try five changes for small saves beside large files" switches the design every 3 s under one load of 216 s, and "Remove the trial switches for small saves beside large files" removes them.
Each cell has the three thirds of that run.

| Design | New small save, p99 in ms | Small read, p99 | Read from 32 MiB, p50 |
|---|---|---|---|
| Unchanged | 126; 81; 107 | 53; 25; 29 | 238; 169; 178 |
| A fragment's row is not synced, and a restart adopts its file | 104; 71; 109 | 41; 24; 34 | 235; 172; 287 |
| Every stream dials, to bound that cost | 109; 63; 37 | 54; 25; 18 | 286; 196; 141 |
| 16 processors for each node, to bound that cost | 44; 57; 109 | **17; 12; 12** | 237; 181; 160 |
| A readahead of two blocks | 65; 62; 31 | 21; 23; 15 | 227; 178; 214 |
| One block every 2 ms, cached or not | 61; 68; 29 | **14; 13; 8** | 303; 289; 236 |

The saves are noisy: dialing cannot help them, yet it seems to. **Two of our three suspects were wrong:** one fsync less gains nothing, and more dials cost nothing here. The reads show the
cause. Sixteen blocks of one readahead occupy both processors, and Go then polls the network only every 10 ms.

More processors would override the operator's `GOMAXPROCS` and a container's quota. A short readahead would cost a read on hard disks its parallel seeks.

## Decision

While a node serves small requests, its uploads and uncached reads share 250 MiB/s for each processor. That is the last trial, but it scales with the node, and exempts cached blocks and relays.
It hardly affects a host with many cores. One transfer through a node with two is limited to about 500 MB/s.

The same script ran with the data in memory, as if each node had its own disk, for 20 s and three times in turn.

| | Before | Limited |
|---|---|---|
| Reads from 32 MiB in that run, MB/s | 469; 333; 611 | 194; 352; 597 |
| Their p50 in ms | 261; 185; 205 | 153; 172; 195 |
| New small save, p99 | 107; 28; 43 | 25; 21; 37 |
| Small read, p99 | 62; 22; 22 | 12; 16; 21 |

The loads of the first pair differ too much to compare. In the other two, the p99 of a save fell by 14 and 24%. That is less than the trial gained for reads, perhaps because cached blocks and the
sending of fragments are not limited. **This has not run at full size,** and it cannot reach the goal there while the ratio is 8 without large files.
