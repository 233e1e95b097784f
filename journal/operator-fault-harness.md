# Operator mistakes on real processes

Two soaks of 1,000 faults passed on a release that lost acknowledged writes after an address swap or
a cloned disk. In the harness, a node's address, host name and directory never changed, and no test ran
an administrative command at a bad moment.

## Decisions

| Problem | Chosen | Rejected |
|---|---|---|
| A random swap of addresses is harmless | The test first builds a stale majority from the voters of the busiest shard: a minority lags, and one more has an old disk | Independent random faults. They do not overlap in this harness, so they never build one. |
| A test that knows the remedy proves nothing about the advice | The operator parses the command out of `dedupvol status --json`, and runs it only if it names just the lost disk | Calling the recovery API with the known node ID. |
| A drain outlasts the fence of a sealed blob, after which the save starts again | Drain while the body is still streaming, then seal, suspend `Commit` and remove | Suspending `Commit` first, like the other faults at a step. |
| Placement could be wrong in `fsck` too | The test finds the bytes on the disks, and takes hosts and zones from its own flags | Waiting for `fsck` alone. |
| A breakpoint read the request header by position, and would miss silently after a change | Each call's declaration recognizes its own requests | A table of codes with a test that compares it. |
| Upgrades | One history spans the old and the new binary | More fixtures: they have no cluster, no open upload and no requests in progress. |

## Failures before the fixes

Each ran once on 1afe1f5, on a 2-core VM that was busy with other jobs, with the wait timeout lowered
from 5 minutes to 70 s.

| Test | Result |
|---|---|
| A lagging member, or an empty host, at the address of the current voter | 404 for an acknowledged file, in both |
| A clone of a running node | 404 for an acknowledged file |
| A clone of a paused node | The original kept running. The read got 503, so this variant alone would not have shown the loss. |
| A removal between seal and `Commit` | The removal and the save both succeeded, with one copy |
| The `--host` of another member | Both replicas stayed on one host |
| A removed `metadata/` | `orphaned_files` stayed |
| A control leader that pauses for 4 s in every 9 | A killed host was not dead after 8 pauses, at `--dead-timeout 10s` |

## Other findings

- The first fix of the failure detector counted only periods of observation above 5 s. If the dead host
  is one of 3 control voters, no leader is elected during a pause, and no period is that long. Three of 8
  soak clusters failed on it. The victim was random; it is now once a voter and once not.
- Declaring a paused node lost once took 259 s. An administrative request cannot be hedged, and one that
  went to the paused node failed after 60 s. The client now first finds an endpoint that answers. The run
  kept no log: four such timeouts fit its duration, but have a chance of only 1 in 256.
- A second process on a data directory said only "resource temporarily unavailable".
- If `init` has made another cluster at one of its endpoints, the Go client stops at that node's 401
  and does not try the others. It reports the outcome correctly.

Two failures were the tests' own. The clone of an isolated node was added after the partition, so it
reached the original, which exited without being able to name it. The upgrade test assumed that 1,000
writes include an acknowledged image; it now waits for three.

The downtime of an upgrade is mostly the old release's shutdown under load. In three runs without a
kill it was 3.6, 6.1 and 18.4 s, of which 0.8 to 1.3 s came after the last exit.

## Replaced tests

| Test | Change | Why it is as strict |
|---|---|---|
| An empty disk during a restart of all nodes | With fewer than 5 voters, the operator follows `status`, because an empty node at an address no longer proves a loss | No acknowledged write may be lost, and `fsck` must list no lost entry before `recover resume`. With 5 voters no command is allowed. |
| The size of the blob files | It excludes holes, by which small blobs are now erased | The limits are unchanged, and every fault run must now end with 0 bytes of blob files. |

## The full soak

One 32-core VM runs four of these clusters at a time, or 200 faults in 11 minutes. Whether all 1,000 faults
pass, beside enough seeds to find a failure in ten thousand, needs more cores than one VM has. The clusters and the
seeds are independent, so they were spread over several 8-core VMs.

On 4744cd3, seeds 1 to 42 of the soak passed at the first attempt: 1,008 faults, with three clusters on each of fourteen 8-core VMs.
`fsck` passed at most 10.3 s after the load, and `physical_bytes` reached 0 within 52 s.
