# Small saves in a burst

## Problem

`mixed --rate 500` had a median of 5 ms for small duplicate saves, but a p99 of 330 to 470 ms. Its burst
offers 17,500 requests and about 8 GB a second for 200 ms. All runs below are on a 32-core VM, in three
alternating rounds with seeds 1 to 3, of 5 s with one burst. Cells hold the p99 of small duplicates in ms.

## A wrong guess

We assumed that small saves waited for large ones inside the nodes, and built a gate: while small
saves queue up, a node moves one block of a large transfer every 2 ms.

| Variant | p99 |
|---|---|
| No gate | 549; 494; 317 |
| Gate from 4 concurrent saves | 382; 420; 311 |
| Gate from 1 save, 4 ms a block | 558; 443; 373 |

All classes of request had the same p99, so the wait was in something that they share.

## What the traces showed

- A node's goroutines waited under 0.5 ms for a core during most of the burst, but single `accept4` calls took
  13 to 33 ms. Linux doubles a process's descriptor table on demand, and waits for an RCU grace period
  each time. A burst of new connections crosses several doublings, in the load generator too.
- With that fixed, a node answered 745 of 749 saves within 64 ms, while the client measured a p99 of about
  420. The client collected garbage every 100 ms, because each transfer above 1 MiB allocated its hash buffers.

| Change, each added to the one above | Before | After | Kept |
|---|---|---|---|
| Descriptor table grown at start, in nodes and load generator | 760; 432; 317 | 535; 196; 125 | yes |
| Pooled hash buffers in the client (a later run, on another VM) | | 367; 104; 38 | yes |
| 1 GiB of heap ballast in the load generator | 367; 104; 38 | 367; 86; 70 | no |
| The gate | 367; 86; 70 | 422; 42; 26 | yes |
| Client hashing on at most a quarter of the cores | 422; 42; 26 | 379; 28; 62 | no |

Through S3, where the client hashes nothing:

| Variant | p99 |
|---|---|
| Descriptor table grown only in the load generator | 260; 140; 112 |
| Also in the nodes | 178; 77; 58 |
| And the gate | 53; 70; 36 |

On the native API, growing the nodes' tables showed no gain by itself (248; 75; 74 without). So much of
the first row's gain is a repair of the load generator, and other stores get it too.

Seed 1 stayed slow on the native API. The client now hashes the first 8 MiB in place, without buffers.
That was not measured by itself: all kept changes together took 432; 334; 444 to 132; 47; 74.

## Cost

During a backlog, a node's large transfers and repair copies share about 500 MB/s, or get 4 MB/s each
if that is more. `mixed-capacity` did not slow down: 2,135; 1,406; 2,278 duplicates/s against 2,085; 1,301; 2,198.

## Bursts of new connections

`bench cron` opens 5,000 connections within 250 ms. Over HTTP and HTTPS, the kernel counted no overflow of
an accept queue. A `perf` profile of the nodes under HTTPS on a 2-core VM, with the final reads, shows:

| Part | Share of the nodes' CPU time |
|---|---|
| TLS handshakes, of which the hybrid key exchange is half | 9.4% |
| Parsing requests | 1.9% |
| Gateway, metrics, authentication, admission and the connection table | 1.2% |
| Accept loop | 0.9% |

We had suspected the gateway and the accept loop, and left both alone. The key exchange stays, because a cheaper
one would give up post-quantum secrecy.

Go starts a TLS connection with records of one packet, so the first 16 KiB take six writes. Client and server
now send full records. That saves a little CPU time; the change in latency is within the noise.

| `cron` over HTTPS | Small first records | Full records |
|---|---|---|
| p99 in ms | 863; 660; 668 | 762; 661; 634 |
| CPU of all nodes per save in ms | 1.60; 1.42; 1.43 | 1.48; 1.38; 1.29 |
| CPU of the clients per save in ms | 0.70; 0.66; 0.65 | 0.68; 0.63; 0.62 |

## What bounds the headline

At a mean of 800 saves/s, the burst of `mixed --size 512KiB` offers 28,000 requests and over 2 GB a second. We suspected the disk,
admission and the gate. A trace of four nodes on a 32-core VM shows no wait for admission or the gate, and a read's
ReadIndex round, which needs no disk, took as large a share of the waits as the log writes did. On tmpfs, 1,200 saves/s still had
a p99 of 459 and 341 ms, against 1,032 and 695 on the disk; that VM's host was busy.

The bound is the CPU, which the load generator shares. On an 8-core VM, a burst leaves 6% of it idle, and the generator
takes a third. On 32 cores it took 43%. Once requests queue, each further one opens a connection, which costs both
sides more than the request does. The nodes' profile is as flat as that of [a save](save-cost.md).

An eighth of the generator's time was page faults, most of them on a new buffer for each body. The client now reuses those
(238c969). That was not timed by itself.
