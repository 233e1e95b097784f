# Peer transport

## Problem

A small save exchanges about 15 frames with peers, so CPU per frame limits saves per core. Bulk
data must not delay Raft messages, and 1,000 nodes cannot keep all-to-all connections.

## Options

- **gRPC 1.85** (commit 130e4b1), tuned: a pass-through codec, static 8 MiB windows, 128 stream
  workers, messages on one long-lived stream, bulk streams on a second connection.
- **Frames directly on crypto/tls** (commit 616b73a, kept): a 13-byte header, one connection per
  peer for calls and messages, one pooled connection per stream.
- **drpc 1.1** was read, not built. It runs one call at a time on a connection, so the multiplexing
  and the send queue would still be ours. Its reader copies each payload into a buffer and then into
  a packet before the application copies it again.

`go test -bench . ./internal/platform/transport`, loopback, client and server in one process on a busy
2-core VM. CPU time of both sides in µs, as the range of three alternating runs:

| Operation | gRPC | Frames on TLS | Allocations |
|---|---|---|---|
| 200 B echo, 64 callers | 55–69 | 3.9–5.0 | 145 → 5 |
| 200 B echo, 1 caller | 67–125 | 29–56 | 147 → 7 |
| the same, latency | 70–103 | 29–47 | |
| 16 KiB echo, 64 callers | 162–181 | 81–101 | 148 → 6 |
| 16 KiB echo, 1 caller | 194–284 | 83–162 | 148 → 7 |
| 200 B one-way message, 16 senders | 6.6–7.1 | 2.4–3.0 | 14 → 1 |
| 1 MiB stream frame | 2,340–3,030 | 1,880–2,320 | 54 → 38 |
| the same, MB/s | 426–701 | 473–799 | |
| Open a stream, echo once, close | 82–129 | 86–121 | 161 → 19 |

Bulk transfer is near its limit: AES-GCM takes 50% of the CPU time, system calls 38%, copies 7%.
The price of the kept design is about 600 more lines of code.

## Single changes

Each was measured by turning it off in the kept design, when its workers still came from a library.

| Change | Operation | Off | On |
|---|---|---|---|
| The writer yields once before it takes the queue | 200 B echo, 64 callers | 17–21 | 5.8–7.0 |
| | 200 B echo, 1 caller | 48–66 | 31–52 |
| A 128 KiB buffer between TLS and the socket | 16 KiB echo, 64 callers | 98–142 | 72–99 |
| | 1 MiB stream frame | 2,040–2,380 | 1,910–2,240 |

- A queue alone batches poorly, because the scheduler runs the woken writer before the other
  senders. Yielding adds no timer, and cost a single caller nothing measurable.
- The socket buffer was meant for bulk data, where its gain is within the noise. It stayed for what
  it does to batches of medium frames.
- Handlers run on reused goroutines so that their stacks do not grow again for each call. The echo
  handler is too shallow to measure that. The `ants` pool was tried first; importing it starts a
  global pool with periodic timers, and the replacement is 20 lines.
- Opening a stream waits for the peer's acceptance. That round trip is why short streams are no
  cheaper than in gRPC. Without it, every pooled connection would fail one transfer after a restart.
- Dead links are detected by keepalive frames and not by TCP options, because the kernel of a
  stopped process still acknowledges packets. Streams have none: a slow reader may stall one for any
  time, so their users bound their own waits.
