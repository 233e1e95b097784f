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
| Every delete leaves a row for its parent directory | A row matters to all ancestors, so each emptied directory would need a query and a command, in workloads without any rule. |
| A delete under a rule with `--keep-last` leaves a row for the directory that the rule counts | Kept. Other deletes cost nothing. |

**Limit.** A rule knows nothing of the deletes from before it was set, or from version 4. It dates those directories by their oldest remaining files, as
its preview shows. Giving no creation to any directory that is older than the rule would be safe, but a new rule would then clean up nothing.

**Tests.** `TestPartlyDeletedDirectoryDisplacesNoLaterOne`, which now sets its rule before the delete; `TestDirectoryKeepsItsCreationUntilItIsEmpty`; and the
simulation's mutation `delete-makes-a-directory-new`. `TestDirectoryPartlyDeletedBeforeItsRuleDisplacesNoLaterOne` keeps the original order, and is expected to fail.
