# Bugs that the simulation found

None of these failed a unit test or the protocol model. None in the table lost or misreported a file in a run,
but the last could have. Each now has a regression test. Counts are from the run that first showed
the symptom; one or two seeds of each symptom were traced to their cause.

| Symptom | Seeds | Cause | Fix |
|---|---|---|---|
| A shard lost its quorum for good | 39 of 5,000 | On three hosts, the balancer removed a voter that was only cut off. One of the other two then lost its disk. | Dead hosts never reduce a shard below 3 voters. |
| | | It promoted a replacement beside a voter whose disk was gone. Of those 4 voters, none could fail. | Remove such a voter before the promotion. |
| The same, with most disks intact | 5 of 3,000 | A voter missed a split and got the left half by snapshot. The right half needed its vote, and only a leader sent snapshots. | A candidate sends one too: applied state is committed. |
| | | A removal was committed, and the removed replica deleted itself. A power cut then dropped the others' unsynced commit index, and the leader's disk was lost. | A descriptor names its log entry, and so proves the commit. |
| A seed never finished | 2 of 5,000 | Raft answered a rolled-back follower's rejection with the same append, without pause. Duplicated messages made that grow exponentially. | Ignore the rejection of an acknowledged entry. |
| A shard ran on 2 of its 3 voters, unnoticed | 1 of about 25,000 | An old disk deleted its earlier replica. The tombstone was the current descriptor, so the new replica's snapshot was refused as stale. | Accept a snapshot for a replica that the tombstone lists. |
| `fsck` kept finding a missing or surplus replica | 2 in all runs | Inferred from the logs and the code: a repair request was dropped while the entry had no refs, and a later `AddRef` revived it. | Repair on request, whatever the refcount. |
| An acknowledged save was durable on one host | 1 of about 25,000 | A node was killed between creating its data directory and syncing the parent. The next start saw the directory and skipped the sync. | Sync the parent before writing `FORMAT`. |

For the lost commit, syncing each membership change and delaying the replica's deletion was
considered. It narrows the window but leaves it open, because a restarted, removed replica cannot
finish its handshake and vote.

Reading the code for the dropped repair showed a related gap that no seed had hit: a delayed `Commit`
can list a blob after an old disk has finished its audit. See [late-commits.md](late-commits.md).

## The run of 100,000 seeds

With those fixes, 100,008 seeds on 36 8-core VMs injected 845,981 faults into 9.3 million puts and
deletes, at 0.51 s of CPU each. No file was lost, no read was wrong, nothing leaked, no replay
diverged, and all 38 mutations were caught, the last at seed 1,813.

One seed failed. A `Link` applied, its idempotency key expired before the coordinator had an answer,
and the coordinator's own retry was told "key expired", which promises that nothing changed.
The shard now answers "outcome unknown" for a pruned key. After that fix, seeds 1 to 100,016 all passed
on commit 8269be4.

## After the speed and scale work

Seed 17218 of 100,000 left a shard without a leader for good. One replica could not apply a merge and
waited for a snapshot, so it did not campaign. The other two restarted, and their logs were shorter than
the one that it reported, so they could not. Such a replica now campaigns, serves nothing, and hands over
once a follower has its log. `make replay SEED=17218` fails on commit 5506ee6.

### A voter without an address

The next 100,000 seeds, on aacaa08, failed only at seed 22288. A node joined and became the control
shard's fourth voter, and a second later the leader's disk was erased. The election now needed all three
survivors, but two had no address for the third. Addresses came from the mirrors, and only a leader fed
those. The record was in the applied rows of every survivor's control replica, where nothing read it.

| Option | Verdict |
|---|---|
| Let peer syncs push as well as pull | The first guess at the cause. It helps only if some mirror has the record. |
| Keep the address that an unknown caller gives | Not built. A node calls 3 random members in a round, so among 1,000 it would take minutes to reach the voters. |
| Without a leader, update the mirror from the local replica | Kept. A node is registered before it is added, in the same log, so a replica has the address of every voter that it knows. |

Any change of the schedule makes a seed run differently, and with the fix seed 22288 passed without even a join.
A build that enabled the fix only from simulated minute 3 reproduced the deadlock, and elected a leader
0.3 s into that minute. The first regression test passed without the fix, because an open heartbeat
delivered the record. The corrected one fails 20 of 20 runs without it, and passes 200 of 200 with it.

### A third replica that nobody requested

A soak on real processes at the same commit left content with 100 refs on two hosts. A directed test gives
the same symptom: while only two hosts counted as alive, the repair request was complete, and the return of
a host made no new one. Commit 67f490d kept the request queued while a host was dead. That missed a cluster
that grows from two hosts to three, and extending it would have left such a cluster with failing repairs for good.
Since ff1a8c3, an index leader scans its most shared entries when it starts and when a third host appears.

### A mutation that 5,000 seeds missed

On 7076b77, all 100,000 seeds passed, but `rule-2-split-drops-floor` survived the 5,000 that
`make mutations` then tried. It needs a fenced `Link` to be retried after a split and before the next fence.

| Option | Result |
|---|---|
| Other seeds, unchanged | Caught twice in 7,982 seeds. So 5,000 miss it about one time in three. |
| Deliver a killed node's last calls late | Dropped before a measurement: nobody would retry a call that the split has misrouted. |
| A fault that pauses a node until the next split | Caught 3 times in 8,948 seeds, which is no clear gain. Not kept. |
| Try up to 30,000 seeds, and test the rule directly | Kept. `TestFencesFollowSplitAndMerge` fails if either a split or a merge drops the floor. |

On ea043ec, seed 5,765 is the first that catches it. Stalled saves later brought that down to seed 14, and the
limit back to 5,000. See [simulated-operator.md](simulated-operator.md).

## Unsynced changes of a killed process

Nine of the first 2,008 seeds on commit a0c554b, built with the mutations, ended with a deleted blob that a
power cut would have restored. In each, a node was killed between the unlink of a large blob and the sync of
its directory. The next process saw no file, and had no reason to sync. Reading the code for that pattern found
three more cases: the adoption of an unsynced link, and the rescan of an unsynced record or erasure.

| Option | Verdict |
|---|---|
| Excuse the blob, because a restored file is adopted and deleted again | Rejected. It leaves the other three cases. |
| Sync each directory in the background, before its files are adopted | Not built. A lookup can adopt a file earlier. |
| Sync the 18 directories concurrently at each start, and each segment before its rescan | Kept |

The mutations of the fsyncs for erasure, replay and the generation were rarely caught, because few random faults
start at an fsync of a blob store. Two faults now wait for one, and every erasure is checked on a copy of the disk.

## A forced recovery deleted the right half of a split

Two voters held an uncommitted split. The other three committed their own at the same key, published it, and were lost.
The forced recovery committed the first split. Its right half then found another shard of the same generation in the shard
map, and deleted itself, with the only remaining rows of that range.

The right half of a split that is applied without a quorum now ignores a descriptor that has lost its quorum too (83ad0cf).
A first version recognized such a split by the forced entry behind it. It missed a survivor that applies the split before it
has that entry. The mark was first kept in memory, which a restart of the survivors between two rounds lost. It is now
written with the state of the right half.

## 100,500 seeds

Three smaller runs, of 6,000, 10,000 and 36,000 seeds, came first and each had one failure. The other rows are from 785a4ef.

| Seed | Symptom | Cause | Defect of |
|---|---|---|---|
| 202568 | No end in three minutes | Twelve slow writes to one path made the linearizability search exponential. A read now bounds when its write took effect. | The check |
| 301489 | An orphaned ref | A leader elected just after `recover resume` did not know that an audit was due. | The product |
| 403805 | A save on one machine | An abandoned request ended after two hosts were destroyed, and the check disregarded a third disk. | The check |
| 22688, 95598 | A blob stays pending | An adopted blob has no epoch, so it never came up again once its misplaced content had moved. | The product |
| 27390 | Orphaned files | Pebble's `errorfs` reports success for the removal of an absent file, which hid an unmount. | The simulated disk |
| 90486, 91101 | A refused start | The twin that justified it started after the supersession. | The check |
| 51192 | A lost blob | An injected fsync error had taken its disk offline. | The check |
| 92040 | A second run gave another trace | [Not found](#the-seed-that-did-not-repeat) | Open |

**Wrong guesses.** An earlier seed with the symptom of 27390 was blamed on a remount between a removal and the check of
the disk's label. That race exists and is closed, but 27390 failed with the fix in place. Seed 90486 was first blamed on a
`select` with two ready channels.

The replays of 91101 and 95598 passed with several fixes applied at once, which may have changed their schedules. They are
assigned to their rows by their symptoms.

### The seed that did not repeat

| Guess | Test | Result |
|---|---|---|
| Seed 92040 has a rare race, or its log level changes it | 348 runs of 785a4ef on a saturated VM, half of them with debug logs | All gave one trace. |
| Any seed diverges now and then | 7,800 seeds of e7ebd6e, twice each, with 12 workers on 8 cores | No pair differed. |
| The second run was killed for its memory | Samples of its resident size | About 600 MB, of 4 GiB for each core |
| Pebble's clock counts from the real start of the process | Its uses in the source | That only offsets the readings, which are subtracted from each other. |

The cause is not known. The runner of that time printed "another trace" for any second verdict, also for a timeout, a
signal or a failed start, and kept neither. So the trace may never have differed. It now prints both verdicts.

On 4744cd3 all 5,000 second runs agreed. That run also showed how a healthy seed can time out: while seed 23603 exhausted the memory,
the other workers of its VM made almost no progress for over five minutes. The default timeout is three.

## The split brain that 100,000 seeds missed

[The bug](raft-departures.md) needs a partition that opens and closes between the steps of one replica move. Random
partitions seldom fall there, and only a client could notice the effect. Since 8dbecd6, partitions flap at the Raft events
of a shard, and Raft's invariants are checked after every step.

The mutation `raft-round-commit` restores the bug. It is caught at seed 13 on a7d0cb1 and at seed 27 on 6b773d3, by the
check that a log has at most one uncommitted membership change. That is the cause, and not yet two leaders. With that one
check removed, about 5,800 seeds did not reach the split brain itself. Only the directed test does.

The same commit narrowed two excuses. An injected fsync error had excused every later failure of its process, and any panic
in its start. It now excuses an error that names it, and a panic inside Pebble.

## With batches

| Commit | Seeds | Failed | Symptom | Cause | Defect of |
|---|---|---|---|---|---|
| a7d0cb1 | 7,500 | 79, 6027 and one more | A check of the trash timed out | Batches put 1,800 links there, and it read one at a time. | The check |
| | | 7532 | A panic in a failed start | Pebble's known race, from the side that closes the cache. The narrowed excuse covered only the other. | The check |
| e7ebd6e | 7,800 | None | | | |
| c757916 | 5,400 | 326 | A row without a durable blob | A clone of the victim had inherited a blob that the rescan after a truncated log had marked corrupt. | The check |
| 2f01c1a | 3,000 | None | | | |

On 2f01c1a, four mutations survived 700 seeds: `disk-offline-blobs-not-repaired`, `disk-return-not-audited`,
`trash-unknown-to-forced-recovery` and `extent-records-not-adopted`. The last two had also survived 1,200 seeds on c757916.
None was given the 5,000 of `make mutations`.

Since requests share their calls, a stall no longer stops a read just after it has resolved its path. The first 300
seeds resolved a path again only 3 times. With copies that wait at that step, they do 40 times.

## Seed 4547: two forced recoveries of one shard

Of seeds 1 to 8,000 on e330aa9, one failed. A namespace shard splits, its new half gains a replica, and a majority of
its voters is destroyed. `recover declare-lost` then restarts it twice within 18 ms: on the new replica from index 9 with three survivors,
and on a lagging one from index 3 with two. The second wins the election, so the recovery keeps less than the longest surviving log.
The lagging replica's descriptor did not list the new one, so its survey never asked it. The command now sends every node the surviving
descriptors first. With only that change, the seed reaches the same incident and restarts the shard once, from index 9.

`TestForcedRecoveryAsksAVoterThatALaggingSurvivorLacks` builds the case. Without the fix it fails 20 of 20 runs: 12 end in an error, and
8 in a wrong count of restarted shards. A first version only read an acknowledged path back, which was lost in 15 of 20: the longer log can win the election.

## Two weakened checks

Batches had cost the simulation some of its strength.

| Check | Weakness | Options | Choice |
|---|---|---|---|
| Stalled requests | A call for several requests runs in a new context, so it ignored their stalls. | Inherit the first request's values in the product, which would pass one caller's state to others. Or patch the simulation's build. | `stall.patch`. A coverage mark requires that some stalled request shares a call. |
| Durability of a replay | It excused every blob of the victim, and corrupt blobs on all disks once any file was damaged. | A flag for each disk, or the damaged files themselves. | A disk keeps each damaged file's earlier content, and a clone inherits it. Only a blob whose ID is in such a file is excused. |

## Scans across splits and merges

A scan of a partitioned table continued from its last Pebble key in whatever shard then held its first key. The repeated rows after a split
were known (1,236 for 1,152 in the test). The same test with a merge showed a worse fault: it skipped the right shard's rows in the partitions
that it had passed (1,068). No seed could find either, because the only such scan is `fsck`'s, of the pending refs of format 1.

Scanning one partition at a time would take a call for each pair of partition and shard. The scan instead keeps a stack of key ranges, each
with its own position. A split divides the top one, and after a merge it ignores the rows beyond it. That also removed the special case for partitions.

## 100,000 seeds on 4744cd3

Six of seeds 1 to 100,000 failed, none with a wrong answer. A seed took 1.0 to 1.5 s of CPU, depending on the VM. Transparent huge pages
saved 12% of that on 100 seeds (1.66 to 1.46 s, one run each), because the collector is off and all memory is new.

| Seeds | Symptom | Cause | Defect of |
|---|---|---|---|
| 23237 | New nodes never became ready after a forced recovery | It lost a merge, and no shard had the absorbed keys. | The product |
| 23603 | Killed for its memory | Twenty slow puts on one path made the linearizability search exponential. | The check |
| 34155, 41004, 91327, 95882 | A new node never joined | All addresses of its `--join` had changed first. Its log says to check them, and now the operator does. | The simulated operator |

All six pass with their fixes. For 23603, a first attempt bounded each put by the reads that found no file, and still ran out of memory.
The check now first omits the puts that another one can hide, and searches the whole history only if that fails.

All 101 mutations are caught, 98 of them by seed 869. `disk-duplicate-file-kept` and `extent-records-not-adopted` need seed 1,558, and
`fsync-error-ignored` needs 4,134 of the 5,000 that are tried, so another schedule may miss it. `TestFailedSyncIsFatal` covers that rule.

### Seed 23237: a lost merge

Three of five voters committed a merge and were destroyed a second later. The survivors learned the merged descriptor without the log entry,
and removed the absorbed shard. The forced recovery then continued the left shard from before the merge.

| Option | Verdict |
|---|---|
| Document it, like a shard without any survivor | Rejected. The documented recovery reported success, and saves of those keys would fail for ever. |
| Keep an absorbed replica until the node's own left replica covers it | Rejected. The two shards need have no common node. |
| Let the left neighbor absorb every range without a replica | Too broad. A wholly lost shard of a million paths would silently read as empty. |
| The same, unless a known shard of that range had only lost replicas | Kept. The rows of a merge are about 2 MiB at most, and they are lost. |

A false gap would replace a live shard. So every member must answer, each lists its replicas under the lock that a split holds, and
the left shard ignores the command unless it still ends at the gap.

With the fix, the 5,934 of the 100,000 seeds that destroy a quorum pass, and so do seeds 1 to 1,600. Only 23237 closes a gap.

## Seeds from 5,000,001, at version 5

Each batch of 500 ran on the newest commit, from d9c44d8c to b5049739. A seed took 6.4 to 8.7 s of CPU on a saturated machine. The goal was 10,000.

| Seeds | Commits | Failed |
|---|---|---|
| 5000001 to 5003500 | d9c44d8c, 8b5b7f30, 24b496cd, aa40a6b6, 8cf684f2, 6bb6899e, dddcb7b7 | Three, below |
| 5003501 to 5004500 | f36613d8, 849ea90e | None. Five were killed at about 10 GB for lack of memory, and passed alone. |
| 5004501 to 5006000 | 43d6cd14, b5049739, which have all three fixes | None |
| 5006001 to 5010000 | 22626479, 24fefb82, 3c491b8d, 66a2f3c7 | 5009863, in which [a site got a majority of the voters](bugs/site-got-a-majority-of-voters.md). It passes with the fix. 22 were killed for lack of memory, and passed alone. |

| Seed | Defect of the product |
|---|---|
| 5000282 | [A stale entry confirmed a deleted blob of an old disk](bugs/stale-entry-confirmed-a-restored-blob.md), which stayed as an orphan |
| 5000942 | [A node panicked when its log was shortened during a report](bugs/report-read-a-shortened-log.md) |
| 5003055 | [A truncated log lowered `FORMAT`](bugs/truncated-log-lowered-the-format.md) |

None lost a file or gave a wrong answer. Each fix changes the schedule, so its test is the evidence, and not a replay.

### The cost of a seed

The profile is flat. The cost grows with hosts times shards, from 0.5 s with 6 shards to 43 s with 185.

| Change | Result, from one run each of three to six seeds |
|---|---|
| Goroutines start with 16 KiB of stack | 5 to 19% less CPU. Kept. |
| Transparent huge pages as well | No gain on this VM: the system time rose by as much as the user time fell. |
| A limit on the shards | Not tried, because it checks less. Seed 5000942 had dozens. |

### The mutations

The runner tried one mutation at a time on consecutive seeds. It now runs each seed once without a mutation, notes which conditions that evaluates, and tries
the cheapest seeds first. That caught 165 of 196 within 20 minutes on about 7 cores. Ranking by the seed's number deferred the expensive seeds that rare mutations need, so
the rank is now the number of seeds that have evaluated the mutation.

209 of 211 were caught, each on one of eight builds between 8b5b7f30 and 43d6cd14. Of the 77 for trees, offers, notices, coded uploads and the numbered rules, 76 were caught again
on 43d6cd14 within about 420 seeds. That run ended before it caught `offer-links-one-replica`.

| Survived 100 seeds or more | Cause | Change before it was caught |
|---|---|---|
| `rule-10-link-with-current-epoch`, `rule-10-follower-hit-with-current-epoch` | A duplicate could not stall after its probe. | It can. |
| `inventory-sums-ignore-commands` | Wrong sums mostly cost only reads. | An audit of a converged cluster must read no row. |
| `disk-offline-blobs-not-repaired` | The operator removed the disk, and its contents were soon overwritten. | The operator waits for the repair, of contents that stay. |
| `disk-duplicate-file-kept`, `extent-records-not-adopted`, `fsync-subdirectories`, `fsync-replay` | Few faults met their fsync. | Each such fault starts a save. |
| `trash-unknown-to-forced-recovery`, `tree-recovery-skips-group-refs`, `tree-recovery-skips-registration` | A lost quorum seldom takes such a row and spares its owner. | Each forced recovery loses one. |
| `histogram-dates-bytes-late` | A later limit on the histogram undid it. | The mutation omits that too. |

**Two survive.** `forced-without-remnants` survived several hundred seeds, and about 60 more that were selected for their lost hosts. None of those 60 reached the
trim that `forced-parent-replaces-descendants` omits. A temporary build that gave every seed this incident caught both, and `TestRecoveryTakesEachRangeFromItsNewestCopy`
fails with either. The incident probably needs a split that one survivor has missed and another holds only half of. No search reached the 5,000 seeds of `make mutations`.

`inventory-omits-ranges` and `rebuild-omits-a-partial-sum` are new. A mutation that removes one of three voters without a joint configuration was tried and dropped: the
loss needs a cluster that is drained to two hosts. `TestOneOfThreeVotersLeavesByAJointConfiguration` fails with it.

### Rare coverage marks

The runner counted hits, and one seed can repeat a mark. Counted by seeds, the rarest was reached by 9 of 500, so 200 seeds missed it one time in 40. With directed
faults for claims, coded uploads, pull storms and disks, the rarest is reached by 22 of 500, and is missed about one time in 8,000.
