# Log entries of format 2 replayed with another effect

**Found by** a model's independent test of upgrades.

**Symptom.** A voter that applied an overwrite only after the upgrade released a version that the others had trashed. Its bytes
were then reclaimed.

**Cause.** Format 3 changed rules of the link command without a mark in the command.

**Fix.** Entries of format 3 and later have `IsSummed`, so those without it get the old rules.

**Cost.** None. Replicas that diverged in an earlier upgrade to format 3 are not repaired; `fsck` reports their dangling links.

A script compared the source of all apply functions, and of two levels of their callees, in ad0dd7d, 704c5f7 and e20d869:

| Difference | Verdict |
|---|---|
| An overwrite that changes only the local time is not trashed | Fixed |
| The same bytes with other attributes are refused under an immutable prefix | Fixed |
| An immutable signature tag can be moved | Fixed |
| Trashed links are numbered, and releases dated | Fixed |
| A registration counts the changes of a node's host and zone | Fixed |
| The index derives some results from refs, and records no fence | A repeat changes no row either way |
| Format 1 queued repairs at other times | A surplus request is a needless check, and the classification after the upgrade replaces a missing one |

**Test.** `TestLoggedLinksKeepTheEffectsOfTheirFormat`.
