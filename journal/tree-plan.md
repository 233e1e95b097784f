# The checks of trees, and what is left

[The manual](../docs/internals/trees.md) describes what exists. This entry has what the checks have shown, and what nobody has built or checked.

## Simulation

Two seeds in five have trees of one to three levels, and so has each seed that destroys a quorum. [Simulation](../docs/internals/simulation.md#checks) lists the invariants.

These runs gave every seed trees, and had more recoveries than usual. No seed broke an invariant. **That is 1,080 seeds, not the thousands that we had planned.**

| Seeds | Build | Result |
|---|---|---|
| 500 | "Name lost content in the margin report" | 8,257 trees linked and 2,276 read; 82,682 subtrees reclaimed; 2,972 skipped checks; 121 runs of `recover resume` |
| 80, nearly all with a recovery | "Lose a child list in the simulated forced recoveries" | 57 dropped lists |
| 500 | The same | |

Two further runs of 500 were stopped by their time limit on a busy machine. They had reported one seed, for exceeding 3 minutes of real time. It passes alone, in 71 s of CPU.

### Mutations

`mutations/tree.patch` has 27. We ran 16 of them on the present coordinator, and the other 11 only before it. At first three others survived all seeds, and two were caught only now and then. Each needed a race of a few milliseconds to lose a file. More stalls did not
help. What did was to check the premise that the mutation breaks, and not its consequence.

| Mutation | Now caught by | First seed, if all have trees |
|---|---|---|
| Only the last release raises the release epoch | A root that is also the first leaf of a larger tree, whose release epoch is compared with the read of its link | 4 |
| `ReclaimSubtree` ignores refs | A patch that repeats each such command up to 5 s later | 12 |
| The resolver omits holds | An invariant of the holds | 1 |
| A ref is borrowed while it is queued | An invariant of the lenders, after two saves in a row | 1 |
| `Stage` takes the highest, or the current, epoch | A pause between the evidence and the command | 8, 9 |
| `Link` takes the current epoch | The same | 37 |
| A node is marked with two replicas; a degraded entry is not reported | An invariant of the marks | 1; 17 |
| The bytes or a proof of a node give access to its files | The guests | 5 |
| A recovery skips the refs of groups, the registration, or the lost lists | `fsck`, in seeds that nearly all have a recovery. Only 2 of 108 recoveries lost a list by themselves, so one is now dropped. | 14, 14, 10 |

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

## What is left

| Subject | Gap | Lead |
|---|---|---|
| Cost of a scattered change | Its refs, lookups and probes follow the change, but each of at least four phases reaches nearly every index shard: the `Commit`, the refs, the registration and the release of the holds. On an idle cluster each is a log entry. With 550 shards, 3% of 48,116 files took about 1,800 entries, and the nodes miss the goal of a tenth of the CPU of `put -r`. | Register a child without a hold if its parent is in the same command. Skip the lookup of a node that borrows nearly all its refs. List the classes of a changed shard less often. |
| Forced recovery | Trees cannot be saved or copied until `recover resume`. A trashed tree that has lost a member cannot be restored, so its other members are out of reach. | |
| Lost content | From 8 hosts on, a save restores it only once repair has found it lost and the node's report has expired, which takes up to 30 s. The Go client cannot send `X-Verify-Duplicates`. | |
| Two impaired hosts of one group | Every save and copy of a tree probes all of it until one returns or is repaired. | A report of groups would need the hosts of each subtree. |
| Quotas | Each lease may hold as much as the quota has free, and counts toward no usage. | An upload mark, as the parts of S3 have |
| Backpressure | A queued list counts as one row, whatever its refs. | |
| Audits | Nothing compares a list with the bytes of its node. Only `fsck` checks the use counts, and only a recovery drops a list that is not registered. | |
| Groups | All versions that descend from one tree share a shard, up to 262,144 lists. No run has had many concurrent saves in one group. | |
| Scale | No tree has had more than 50,000 files, or run on more than 12 real nodes. The model covers neither marks nor recovery. | |
