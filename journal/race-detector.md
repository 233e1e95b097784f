# The race detector in CI

The simulation interleaves goroutines only where they block or lock, so it cannot find data races.
`make test-race`, which was `make test-unit RACE=1`, therefore runs the unit tests with `-race`. CI runs it too. Plain `make test` does not, because that needs a C compiler.

The first run found no race, and took 10 minutes of CPU on a 2-core VM, compilation included. The second
died in `internal/service/control` with a segmentation fault inside ThreadSanitizer, while a timer started a
goroutine.

The cause is in Go 1.26.8. All timers of a `testing/synctest` bubble run under one race context
(`bubble.timers.raceCtx` in `runtime/time.go`), and a timer that is already due runs on its caller's
thread. Two threads can then use that context at once. golang/go#78156 reports a crash of the detector
under `synctest` too.

A test without any of our code, in which 8 goroutines of one bubble repeat `time.AfterFunc(0, f)` and
`<-time.After(0)`, failed 10 of 10 runs with `-cpu 2` and none of 10 with `-cpu 1`.

| Option | Verdict |
|---|---|
| Repeat a crashed package | Rejected. It would also hide our own intermittent failures. |
| Avoid timers that are already due | Rejected. It restricts the product and its libraries for the sake of a tool. |
| `-race -cpu 1` | Kept. The detector checks happens-before order, so it needs no parallel execution. It sees fewer interleavings. |

## What the randomized schedule found

`-race` also randomizes the order of goroutines, which made three tests of `internal/service/control` fail.

| Symptom | Cause | Fix |
|---|---|---|
| An idle node made 1.4 to 2.6 calls/s in place of 0.5, also in 1 of 3 runs without `-race` | A follower whose tick is in phase with its leader's can count two ticks between two heartbeats. Its probe asked for a report, which marks the shard as active, so the shard never became idle. | The probe names no shard. |
| A paused node was not suspected within 10 s | By the code, its removal from the heartbeat tree waited up to one interval at each relay. | A relay passes on a removal at once, like an addition. |

Twelve further runs on a loaded 32-core VM made three more tests fail.

| Symptom | Cause | Fix |
|---|---|---|
| A manifest push was once refused with 400 | Probably this defect, which a directed test reproduces: a newly elected index leader answered "not stored" before it had applied its predecessor's last entries. | A query that may be stale waits for an entry of the leader's term. A save that has no bytes confirms a miss linearizably. |
| A relay cut off from the control leader was alive at the end | The test: in all 12 failures of 60 runs, another node had become the leader. | The relay must not be a control voter. The assertion is unchanged. |
| An idle node had five callers | A leadership moved 63 s after the start, because a failed handover was retried only after a minute. That also failed a balancing test in 1 of 29 runs. | The backoff starts at 2 s and doubles. The test waits until no shard has moved for a minute, and for the audit that follows a start. |

## At first not in CI

With the detector, `.ci/run` on two cores with an empty build cache had not reached the linters after
18 minutes. The detector therefore has its own command.

We measured again at 9a45b31c, for a CI with 32 cores that takes 15 minutes and may take 4 more. The run had an empty build
cache, and 24 cores of a VM whose load average was between 40 and 290. It took 14 minutes, and 84 minutes of CPU. Both are
lower than a complete run's on that VM, because four packages reached `go test`'s timeout of 10 minutes. We did not measure on an idle machine.

| Package | CPU time | Method |
|---|---|---|
| `internal/coordinator/volume` | 703 s | Sum over one process for each test. It had used 290 s at the timeout. |
| `internal/node` | 502 s | The same, and 296 s |
| `internal/api/registry` | 329 s | The same, and 271 s |
| `internal/background/maintenance` | 275 s | The package's process |
| `internal/api/admin`, `internal/storage/multiraft`, `internal/server` | 206 to 217 s each | The same |

The detector stayed out of `.ci/run`, for these reasons:

- With `-cpu 1`, a package takes about its CPU time, on any number of cores. The slowest takes 5 to 12 minutes.
- Beside the simulation, it would compete for memory too. The tests of `internal/server` held 13 GiB, those of
  `internal/api/reapi` 7 GiB, and single workers of the simulation up to 8 GiB.
- No complete run has passed yet, although each test has.

The first reason would end with one process for each test. The longest took 73 s, and 84 minutes on 32 cores are 2.6 minutes.
That needs a runner.

| Symptom in that run | Cause | Fix |
|---|---|---|
| The only data race, in `TestOverlappingRequestsForScatteredKeysShareEntries` | The test changed the machine of a running replica. | It restarts the nodes with that machine. |
| 16 tests of `internal/api/reapi` failed, most because their cluster was not ready in 5 minutes | `-cpu 1` does not lower `-parallel`, so all their clusters shared one CPU. | `-parallel 1`, with which the package takes 143 s |
| A save in `client` and one in `internal/api/registry` timed out, and `TestWorkloads` counted 15 connections in place of 4 | Probably the VM's overload. All three passed when repeated. | None |

## One process for each test

| Runner | Result |
|---|---|
| A wrapper for `go test -exec`, with 8 packages and 8 tests of each at once | 88 minutes of CPU on an overloaded VM, and no data race. With a third of a core, `TestMissingBlobsAreFoundAmongThousands`, which runs in real time, exceeded a shard call's 10 s. |
| `scripts/test-race`: one list of all tests, and one process for each core | Kept. No test has to share its CPU. It reported a race that we planted. |

The first complete run of that script took about 6 minutes beside other work, and found no race. One test failed through [a bug of the balancer](bugs/shard-beside-a-dead-site-kept-five-voters.md).

Alone in its process, a test of `backup` crashed with "receive on synctest channel from outside bubble". The Go client created its shared zstd decoder on first use, so the decoder's
channel belonged to the first bubble that read a file. In a whole package, some earlier test had created it outside a bubble. The decoder is now created with the package.

## On real processes

Unit tests never combine the front ends, TLS and real disks under faults. So we also built `dedupvol` with `-race`, and gave the
soak's `-prebuilt` a script that starts it with `GORACE=log_path=...`, because the harness passes no environment to a node.

| Commit | Unit tests | Soak on four clusters |
|---|---|---|
| Shortly after 4240b12 | One race, in a test that read the requests of a running `PutAll`. Two tests of allocation counts failed, and are now excluded under `-race`. | 32 faults, no report |
| 4744cd3 | No race. `TestCluster/lost_response` failed, because it counted a request more; by the code, the client's probe of a slow endpoint. It now counts only writes. | 48 faults, no report |
| 9a45b31c | One race, in a test. See [above](#at-first-not-in-ci). | Not run |
