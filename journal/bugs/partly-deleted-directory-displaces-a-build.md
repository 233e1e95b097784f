# A partly deleted directory displaces a later build

**Found by** a model's independent test of the cutoff. The ranks before it had the same fault.

**Symptom.** Save builds 1 to 3, add a report to build 1, and delete build 1's other files. `--keep-last 2` then deletes build 2 once it has expired, although only
build 3 was created after it.

**Cause.** A directory has no row. Its creation is the lowest of its files', which a client's delete can raise. Retention's own deletes cannot, since they precede the cutoff.

**Options.**

| Option | Verdict |
|---|---|
| A new link inherits the creations of its directories from a neighbor | It would cover every history, but costs each save a seek on every replica, and the neighbor may be in another shard. |
| A delete hands its creation to another file of the directory | It needs no table, but a [striped](../hot-ranges.md) directory has its files in 16 shards. |
| A delete under a rule with `--keep-last` leaves a row for the directory that the rule counts | Built first. Other deletes cost nothing, but a rule knew nothing of the deletes before it, such as those of an earlier rule with only an age. |
| In addition, no directory that is older than the rule counts | Safe, but a new rule would clean up nothing until N further builds, and its preview would be empty. |
| In addition, each shard remembers the range of keys that has had deletes | The same in any real cluster, and unpredictable in a small one. |
| Every delete leaves a row for its parent directory | Kept, and it replaces the first design. |

**Wrong guess.** We had rejected the last option, because a row matters to all ancestors, and each emptied directory seemed to need a query and a command. Nearly all directories lie within
one shard, so its leader decides by a local seek, and one log entry a minute lifts 256 rows. A delete gains one read and two writes of the write-back table, and no message.

**A second attempt failed** in the model test. Its row held only the lowest creation and the last delete. A directory that was emptied, refilled and partly deleted before the next lift then kept
its old date. That keeps too much, and could not be modeled exactly. A row now holds up to eight disjoint lifetimes, so the lift only frees space.

**A third fault** was found by a model that read the change. A striped range usually starts inside the newest directory. The row of that directory, and those of all its ancestors, then precede the range in their
stripe, and the query read only the range. It now reads the whole directory in each stripe (`TestDeleteInARangeThatIsStripedFromWithinItsDirectory`).

The same reading found a race, which no run has shown. The shards of a directory answer at different times, so a save in one and the last delete in another could make it seem empty, and its rows
were lifted. The leader now asks again before it believes that. The test scripts the answers, and forces no such order in a cluster.

**Limits.** Version 4 recorded no deletes, so its directories are dated as it dated them. A deleted file under a nested rule dates the enclosing directory too, which only keeps more. A split can strand one row for each
directory across its boundary, and so can the delete of a file whose creation is dated into the future.

**Tests.** `TestPartlyDeletedDirectoryDisplacesNoLaterOne`, `TestDirectoryPartlyDeletedBeforeItsRuleDisplacesNoLaterOne`, `TestDirectoryKeepsItsCreationUntilItIsEmpty`,
`TestDeletesInEmptiedSubdirectoriesDateOnlyTheirAncestors`, both models, and the simulation's mutation `delete-makes-a-directory-new`.
