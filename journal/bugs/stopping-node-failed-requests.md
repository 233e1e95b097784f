# A stopping node failed requests of plain HTTP clients

**Found by** a rolling restart of four processes behind a TCP load balancer, with clients that keep their connections and never retry. It failed in 2 of 3 runs
of e0dbde8, despite `--shutdown-delay`. The last two causes came from reading the code.

| Cause | Fix | Test |
|---|---|---|
| A balancer does not move open connections. `http.Server.Shutdown` closed each as soon as it was idle, and dropped a request that it had just read. | Responses carry `Connection: close` from the signal on. `Shutdown` follows only once no connection is in use. | `TestStoppingServerAnswersTheNextRequestOfAConnection` |
| Transfers were aborted after 30 s. | `--shutdown-timeout` is 10 minutes. A stalled transfer still ends after one. | |
| An upload continues on one host when the other stops, and failed when that one stopped next. | A node waits for the uploads that it is receiving. | `TestRollingRestartWaitsForAnUpload` |

**Failed attempt.** The first fix gave every idle connection 1 s, and failed in 1 of 2 runs. A response of 6 MiB was complete for the server while its client
still needed 2 s to read it from the sockets' buffers. The FIN waited behind those bytes, so the client reused a closed connection. The time now grows with
the size of the last response (`TestConnectionIsInUseWhileItsClientMayReadBufferedBytes`).

**Rejected.** `SetKeepAlivesEnabled(false)` closes idle connections at once, which is the same race. A nonzero default of `--shutdown-delay` would slow every
local cluster, and no value suits all balancers, so only the sample configuration sets one.

**Test on processes.** `TestRollingRestartBehindALoadBalancerFailsNoRequest`.

**Check with HAProxy.** Six nodes stopped zone by zone, with `--shutdown-delay 2s`, behind HAProxy and boto3, both without retries. Six of ten clients sent uploads
that took over 30 s. One run each: e0dbde8 failed 5 of 18 long uploads. With the fix, none of 24 failed, nor did any of 17,868 small saves and reads. A zone's stop took 42 to 44 s.
