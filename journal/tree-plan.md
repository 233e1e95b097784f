# The checks of trees, and what is left

[The manual](../docs/internals/trees.md) describes what exists, and [the measurements](tree-measurements.md) what it costs. This entry has what the checks have shown, and what nobody has built or checked.

## Real processes

| Check | Result |
|---|---|
| A build from a mount | `react-scripts build` (webpack and Babel) ran in the overlay of the [CI guide](../docs/ci.md#stages), on a workspace of 47,908 files, and read 3,811 of them. Its output was identical to that of a local build. On a busy machine, one run each took 25 s without a prefetch list, 17 s with it, and 10 s locally. |
| A mount outlives its path | Three trees were mounted on 12 nodes, and then replaced, deleted and expired by retention. After 50 epochs, in which a file of a fourth deleted tree was reclaimed, one node was killed and another paused. Each mount then equaled its source. |
| A mount without root | `TestMountWithoutRoot`, and the overlay in a user namespace. [Three faults](tree-cache.md#without-root) were found. |
| Freeing a tree | With the default intervals on 9 nodes, all entries and blobs of a deleted tree of 48,442 files were gone after 371 s. |
| Forced recovery | `TestForcedRecoveryOfTrees` destroys two of three hosts, among them both of a shared file. `fsck` names the trees, two saves repair them, and their deletes leave nothing. |
| Faults | The workload of the fault tests saves, copies, reads and deletes trees, while retention deletes their bases. It restores them from the trash, and as from a backup. |

`TestTrees` of package `backup` stores trees in an S3 bucket of a second cluster, in one process, and restores them.

## Simulation

Two seeds in five have trees of one to three levels, and so has each seed that destroys a quorum. [Simulation](../docs/internals/simulation.md#checks) lists the invariants.

These runs gave every seed trees, and had more recoveries than usual. No seed broke an invariant. **That is 1,080 seeds, not the thousands that we had planned.** After the
last change of the save, 60 ordinary seeds passed.

| Seeds | Build | Result |
|---|---|---|
| 500 | "Name lost content in the margin report" | 8,257 trees linked and 2,276 read; 82,682 subtrees reclaimed; 2,972 skipped checks; 121 runs of `recover resume` |
| 80, nearly all with a recovery | "Lose a child list in the simulated forced recoveries" | 57 dropped lists |
| 500 | The same | |

### Mutations

`mutations/tree.patch` and `tree_access.patch` have 31, and each has been caught on the present design of the coordinator. The three of a recovery were last run before the larger
stage requests, and the others after. At first three survived all seeds, and two were caught only now and then. Later a fourth survived. Each needed a race of a few milliseconds to lose a file. More stalls did not
help. What did was to check the premise that the mutation breaks, and not its consequence.

| Mutation | Caught by | Seed, if all have trees |
|---|---|---|
| Only the last release raises the release epoch, or none does | A root that is also the first leaf of a larger tree, whose release epoch is compared with the read of its link | 2 |
| A lookup answers with the logged epoch | The comparison of that root's lookup with its row. Without it, the mutation survived 60 seeds. | 6, of ordinary ones |
| `ReclaimSubtree` ignores refs | A patch that repeats each such command up to 5 s later | 3 |
| The resolver omits holds | An invariant of the holds | 1 |
| A ref is borrowed while it is queued | An invariant of the lenders, after two saves in a row | 2 |
| `Stage` takes the highest, or the current, epoch | A pause between the evidence and the command | 18 |
| `Link` takes the current epoch | The same | 48 |
| A node is marked with two replicas; a degraded entry is not reported | An invariant of the marks | 6; 8 |
| The five of access | The guests | 2 to 10 |
| A recovery skips the refs of groups, the registration, or the lost lists | `fsck`, in seeds that nearly all have a recovery. Only 2 of 108 recoveries lost a list by themselves, so one is now dropped. | 14, 14, 10 |
| The watermark ignores the outbox; a list is registered early | `fsck`; the invariant of the lists | 6; 9, of ordinary ones |
| The ten others, which leak or miscount refs or skip the `Commit` | `fsck`, the sums of the refs, the invariants, and in one case a panic | 1 |

When the coordinator became stateless, all mutations of epochs survived again. A save's holds now protect it between its requests, and the workload paused there.
The stalled requests also had too small a share: an operation takes seconds, and a client ran one or two in a round. They now have a client of their own.

Three mutations are left to package tests, each of which we saw fail:

| Mutation | Test |
|---|---|
| Exceptions are ignored | `TestMarkedTreeAsksForAFileWhoseHostsAreDown` |
| A mark survives a recovery | `TestSaveRepairsATreeThatLostANodeAndItsList` |
| A child's release raises the release epoch | `TestAllLevelsOfADeletedTreeWaitForOneWatermark`: five levels are freed within 7 simulated minutes. |

### What the checks found

| Bug | Found by |
|---|---|
| [A wrong clock prolonged a lease](bugs/tree-lease-outlived-a-clock-jump.md). | The simulation |
| [A fenced save repeated its evidence](bugs/tree-fenced-with-recent-evidence.md). | The first real save |
| The usage counted the size of the root node, and not that of the files. | The simulation |
| A restore from the trash would have linked the root's bytes as a file. The trash and the preview of retention showed the root's size. | Reading |
| A save of a marked tree did not restore a file that repair had found lost. | Writing the operator's instructions |
| The row of a degraded entry could outlive it, and stay in every margin report. | Reading |
| Seven more scans made `fsck` exceed the simulation's 5 s on 100 shards. They now run concurrently. | The simulation |
| Each finished checksum job kept its context for 15 s. | The simulation |
| [Concurrent evictions let the agent's cache exceed its limit](tree-cache.md#the-cache-of-contents). | A test that failed once in ten runs |

## What is left

| Subject | Gap | Lead |
|---|---|---|
| Three goals | A scattered change, the nodes' CPU for the first readers, and 20 extractions from a cache [miss theirs](tree-measurements.md#against-the-goals). | There |
| Forced recovery | Trees cannot be saved or copied until `recover resume`. A trashed tree that has lost a member cannot be restored, so its other members are out of reach. | |
| Lost content | From 8 hosts on, a save without `X-Verify-Duplicates` restores it only once repair has found it lost and the node's report has expired, which takes up to 30 s. | |
| Two impaired hosts of one group | Every save and copy of a tree probes all of it until one returns or is repaired. That this is rare on 1,000 hosts is [calculated](tree-durability.md#how-often-the-probes-are-skipped), and not measured. | A report of groups would need the hosts of each subtree. |
| Quotas | The concurrent requests of one lease are charged as the largest of them, until the next request or renewal. | A charge for each request |
| Tar streams | A member of over 32 MiB is not repeated after a failure during its upload. | A spool on the node |
| Backpressure | A queued list counts as one row, whatever its refs. | |
| Audits | Only `fsck` checks the use counts and compares a list with its node. Only a recovery drops a list that is not registered. | |
| Groups | All versions that descend from one tree share a shard, up to 262,144 lists. No run has had many concurrent saves in one group. | |
| Scale | No tree has had more than 50,000 files, or run on more than 12 real nodes. The model covers neither marks nor recovery. | |
