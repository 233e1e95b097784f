# Concurrent tar saves all failed under overload

**Found by:** concurrent `PUT`s of one tar stream with 2,000 new files, on 4 nodes that shared 3 busy cores.

**Symptoms:** 15 streams succeeded, but of 30, all got 503, "its leader is overloaded". Nothing was lost. 30 runs of `put --tree` succeeded.

**Cause:** A router sheds requests and expects the client to repeat them. One refusal among thousands of calls ended a whole stream, and each
stream added 2,048 saves in flight, without a limit for the node.

| Change, each added to the previous | Succeeded, of 30 | Then of 31 | Then of 60 |
|---|---|---|---|
| None | 0, and 9 in a run with larger files | Not run | Not run |
| The calls of a stream wait 10 s for the router's window | 30 | 7 | 26, in 35 s |
| A refused step is repeated for a minute | 30 | 31 | 1, in 101 s |
| A node runs at most 8 steps at once | 30 | 30 | 60, in 55 s |

Each row is one run. Retries without the limit made it worse: probes timed out, and the contents got up to 12 replicas.

The one failure in the last row was a 404 from the final check, after late probes. It advised an empty `X-Tree-Base` to a save that had no base, and is now a 503.

**Left:** A file of over 1 MiB and the final check are not repeated. A read also waits for the window now, though we saw none refused. A stream cost 1.1 s of CPU in the first
round and 2.9 s in the later ones, for an unknown reason.

**Tests:** `TestTarSaveRepeatsARefusedStep`, `TestTarSaveWithoutABaseIsRetryableAfterALoss`, `TestStepsOfAllStreamsAreBounded`, and the stream in
`TestOverloadedLeaderServesItsCapacityAndTheRestIsRefused`.
