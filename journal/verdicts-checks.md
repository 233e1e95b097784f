# Verdicts: the simulation's exceptions, fsyncs and the operator's commands

## Exceptions that the simulation keeps

| Exception | Its extent | Why it stays |
|---|---|---|
| A panic in Pebble | Only in a start that an injected fsync error has already failed, and with no frame of this project on the stack | `pebble.Open` closes caches that its goroutines still use. The process ends either way, and the next start is checked in full. |
| A blob on an offline disk | Only while a disk of that node gives an injected error as its reason | The fault hides the blob. After the round, `fsck` must be clean and every path readable. |
| A blob in a damaged file | Only if the file contained that blob's ID before the damage | The fault destroyed it. |
| A save on one machine | Only if two hosts were destroyed after the save began | A new file is promised to survive one. The incident first waits for two tolerated failures, and then reads every path. |
| A refused start | Only a removed node, a twin whose other copy runs, or metadata that a fault has damaged | Each is a documented refusal. Any other fails the seed. |

## Fsyncs that no seed needs

A lost write of these repairs itself in a running cluster, so package tests cut the power right after each. Each test failed 5 of 5 runs without
its fsync, except the first: a start syncs the same log again before the node can send its ID.

| Fsync | Test |
|---|---|
| The node's ID | `TestNodeIDSurvivesAPowerCutBeforeTheJoin` |
| The epoch | `TestEpochSurvivesAPowerCutOfAnIdleCluster` |
| The mirror of control | `TestMirrorSyncsInPagesAndThenIncrementally` |
| A replica's removal | `TestRemovalOfAReplicaSurvivesAPowerCut` |

## Suspicions

| Suspicion | Verdict |
|---|---|
| `node remove HOST` also selects a replacement of that name | By the code, it removes the dead node, refuses the active one by its ID, and exits with 1. That stays: an exit of 0 while a node of that host still holds data would let a script erase it. The old node's ID avoids the error. |
| `status --retry-timeout 5s` fails without a quorum | By the code, its waits for silent nodes and shards add up to more than 5 s. The flag does what it says, and the default is a minute. |
