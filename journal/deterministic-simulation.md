# Deterministic simulation

## Problem

A seed must replay a failure of the production code. That code is ordinary concurrent Go on top of
Pebble and raft. `testing/synctest` simulates the clock, but leaves the order of goroutines, `select`
cases, timer ties and map iteration to chance.

## Options

| Option | Verdict |
|---|---|
| Write every layer as a single-threaded state machine | Not built. Pebble has its own goroutines, and the coordinator would become callbacks. |
| `synctest` with a seeded network and disk only | Not built. A failure that occurs once in 10,000 seeds could not be run again. |
| Patch the Go runtime with `go build -overlay`, for one program | Kept. About 200 lines of patch, and no hook in the product. |

## What had to be controlled

- **The run queue.** The bubble's goroutines have their own queue, from which the seed picks. The
  system monitor neither preempts nor retakes, and the collector is off, so one process runs one seed.
- **Random numbers.** `runtime.rand` feeds maps, `select`, timers and `math/rand`. Only the bubble
  advances it. `crypto/rand.Reader` is replaced for IDs and Raft's election timeouts.
- **Addresses.** A context cancels its children in the order of a map keyed by pointers, and
  addresses depend on the environment. Such keys get a constant hash. A `select` also arms its timers
  in the order of their addresses. That was missed at first, and made 53 of about 5,000 replays
  diverge; recording the stack of every random draw located it. Channels now have sequence numbers.
- **Real time.** `sync.Mutex` switches to starvation mode by the real clock. `synctest` also stops
  time while a goroutine waits for a mutex, and Pebble holds mutexes across fsyncs.
- **Logging.** Formatting a record iterates over maps and locks a mutex, both of which draw random
  numbers. The handler restores the generator, so a failure replays at any log level.

Owning the scheduler gave two things that were not planned. A node's goroutines can be stopped, so a
kill is a real `kill -9` without any `Close`, and a pause stops timers too. And a goroutine can be
preempted before it locks a mutex.

A seed costs 0.3 to 0.7 s of CPU, depending on the processor.

## Why 100,000 seeds ran on many machines

Only for CPU time. Each of the two runs took about 14 core-hours at 0.51 s a seed, about 30 together,
which is 15 hours on a 2-core VM. A seed is one process on one core, and the machines never
communicated. The runs therefore say nothing about a real network or a large cluster, and one machine
gives the same results.

## Wrong guesses about the model

- Pebble's crashable file system can keep a later directory entry and drop an earlier one. Pebble
  itself does not survive that: in 1 of 5,000 seeds its marker named a manifest that was gone. A
  torn power cut now keeps the directory entries and drops only pages.
- Pebble reports some failed fsyncs by a panic, not through its logger. That failed about 3% of the
  seeds until a panic after an injected error counted as the crash of that node.
- A write of unknown outcome is usually modeled as an operation that never ends, which doubles the
  search for each one. `internal/testsupport/history` applies such a write only when a response needs it. That
  still took over 20 s in about 1 of 10,000 seeds, until equal unread writes were searched only once.
- Clients gave up before a node's own 10 s timeout, so no client ever saw "outcome unknown", and the
  mutation that reports a timeout as a refusal survived 400 seeds. With early cancellation, seed 4
  caught it.
- A mutation changes the schedule, so it can be "caught" by an unrelated bug. Several were at first.
  Its result means something only when the unmutated seeds pass, and when the verdict fits it.
- Two faults were outside the model, and failed 2 of about 100,000 seeds each: a graceful restart of
  a node that was already closed, and a drain that left two hosts, one of which lost its disk.

## Mutations that no seed caught

They were removed from the list. The reasons come from reading the code.

| Mutation | Seeds tried | Presumed reason |
|---|---|---|
| No fsync of the catalog in a blob deletion | 2,000 | The audit after a start deletes the row again. |
| No fsync of the node ID and epoch | 2,000 | Joining syncs the same log, and peers restore the epoch. |
| No fsync of the control mirror | 2,000 | It is fetched again. |
| No fsync of a replica's removal | 2,000 | The replica removes itself again. |
| No log flush before a snapshot is ingested | 6 minutes on 8 cores | The shared log is synced every few milliseconds, so the window is small. |
| A recovering replica may vote twice in a term | 6 minutes on 8 cores | It needs a rollback between two requests for votes in one term. |
| A trim keeps the first replicas, verified or not | about 5 minutes on 8 cores | It needs a damaged replica in a list of three. |

The fsyncs of cluster creation, joining and forced recovery were not mutated.

The last three need coincidences that random faults seldom produce, so package tests now construct
them. Each test failed 10 of 10 runs with its mutation.

| Mutation | Test |
|---|---|
| No `flush` in `installSnapshot`, or none in `replica.stop` | `TestSnapshotIsNotDurableBeforeEarlierWrites` |
| `admitMessage` ignores `abstainTerm` | `TestOldDiskDoesNotVoteTwiceInOneTerm` |
| `executeStep` lists the first replicas in place of `plan.keep` | `TestTrimKeepsOnlyVerifiedReplicas` |

The first test uses a marker key as the unsynced write, not a split. By the code, the `flush` in
`installSnapshot` and the fsync of a replica's removal cover for each other, which would explain why
no seed caught the removal of either.
