# HTTP/2 streams escaped admission

**Found by** a model's review of the [gRPC cache](../remote-execution-api.md), which raised a connection's window from 1 to 250 MiB and opened
HTTP/2 on ports without TLS.

**Symptom.** Twelve connections without a valid token took a node to 3.2 GiB. A client that stopped reading its downloads starved all other tokens.

| Cause | Fix |
|---|---|
| `net/http` keeps buffering a body after its handler has returned, until the client accepts the response. So did the status page while it wrote. | The server closes the body when the handler returns, and that of a GET before it starts. |
| Nothing counted a stream before its token was verified, or after its handler. One connection has 250. | Those that stay in either state share 64 MiB. Above that, the connection that holds the most is closed. |
| Preemption resets a stream, but the reset waits behind the frames of a full socket. | A write that is still blocked after 500 ms closes its connection. |
| A gRPC upload reserved its window only after its first message, and only above 1 MiB. Clients filled the windows of admitted calls faster than a busy node read them. | An upload reserves its window once 32 KiB have arrived, until its body ends. |

The windows are unchanged, so a waiting upload still stalls no other on its connection.

## Measurements

`go test ./test/acceptance -run '^$' -bench StalledStreams -benchtime 1x`. Three nodes and the clients shared 4 cores of a machine with a load average of 50
to 250, so the times are rough. Each figure is one run. A connection has 250 streams, and its client never reads. Another token saves and reads 3 MiB
once a second. A cell has the node's peak RSS in MiB, and that token's slowest round in s.

| Load | Before | After | Before, TLS | After, TLS |
|---|---|---|---|---|
| 3,000 PUTs, each with 1 MiB sent | 3,202; 2.5 | 838; 2.8 * | | 601; 1.6 |
| The same with an unknown token | 3,193; 1.5 | 322; 1.4 * | 3,174; 3.0 | 251; 1.3 |
| The same bodies on GETs of the status page | 3,184; 2.4 | 217; 0.8 * | | 186; 1.1 |
| 3,000 gRPC uploads, each with 1 MiB sent | 1,094; 3.4 | 940; 3.1 and 958; 2.3 | 929; 3.3 | 1,010; 2.1 |
| The same with an unknown token | 455; 0.7 | 242; 1.4 * | | 241; 1.5 |
| 5,000 gRPC downloads into full sockets | 401; 10.7 | 456; 1.4 * | 379; 9.6 | 469; 1.3 |
| 5,000 gRPC downloads with a window of 64 KiB before, and of 0 after | 377; refused twice after 10 s | 422; 1.4 * | | 411; 0.4 |
| A burst of 1,500 uploads of 1.3 MB from one token | 846; 77 | 771 to 917; 2.4 to 9.2 in 7 runs | | 858; 3.4 |
| The same from four tokens | 820; 5.7 | 851; 2.4 * | | 863; 7.1 |
| 150,000 GETs without a token, on 600 connections | 2,651; 5.7 | **2,947**; 4.7 * | | 372; 0.1 |

A star marks a run before the fourth fix. The 77 s overlap a minute in which the whole machine was out of memory, so they say nothing about the node. In one of the 7 bursts, one round of the
other token failed, and its error was not recorded.

The gRPC commit did not visibly change the cost of HTTP/1. For `dedupvol bench --count 10000 --server-pids ... small-new read` on four nodes, the servers' CPU time
for a request was:

| ms, alternating | Save | Read |
|---|---|---|
| The parent of "Serve the cache services of the Remote Execution API" | 1.70, 1.70, 1.45 | 0.30, 0.35, 0.23 |
| That commit | 1.58, 1.69, 1.76 | 0.29, 0.29, 0.38 |

A stop already waited for a slow gRPC download, and now has a test.

## What failed

- With the first three fixes, the gRPC uploads peaked at 1,144 and 1,446 MiB, although only 540 MB stayed live. My guess was the bodies of refused calls. Closing
  those earlier gave 1,391 and 1,283.
- Reserving the window at the start of every upload gave 755 and 793 MiB. It would make the smallest blobs wait behind large transfers, so they are exempt.
- Charging all finished streams by a timer left the last row at 3,697 MiB. A connection without a token is now charged at once.

## What remains

- The last row is not fixed. The likely cause is that `net/http` creates streams faster than the scheduler starts their handlers, and has no hook before that.
  With TLS, the handshakes spread the same load over time. A fix needs backpressure on the reads of such connections.
- The two timeouts of the stream table admit whatever arrives within them: 1 s before a token is verified, and 100 ms after the handler.
- An upload between 32 KiB and 1 MiB now needs the main memory, and can wait behind large transfers.

**Tests.** `TestUnreadBodyIsDiscardedWhileTheResponseWaits`, `TestStreamsOutsideAdmissionCloseTheLargestConnections`,
`TestPausedHTTP2ClientDoesNotStarveAnotherToken`, `TestUnfinishedUploadReservesItsWindow`, `TestStopWaitsForASlowGRPCDownload`.
