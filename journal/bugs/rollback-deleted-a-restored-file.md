# After a rollback, `--keep-last` deleted the newest file if it had been restored

**Found by** a model's independent test with both binaries.

**Symptom.** At version 4, save `a`, `b` and `a` again, and restore `b` through an upgraded node: from a backup that has the same file, or from the
trash. After a rollback, `--keep-last 1` selected `b`. Both rules keep it, and so did the previous release if it ran the same steps.

**Cause.** A restore wrote the lowest time as the file's creation at every version. The rule of version 4 keeps the files that were created last.

**Fix.** The front ends send the creation that the previous release sent. Version 5 ignores that value, and needs no gate for it. A row of version 4 still
has no creation for the cutoff, because of its time of restore.

**Cost.** Two rows that upgraded nodes write at version 4 now count as the previous release's own do: a restored file that is then overwritten has its
earlier creation, and one whose backup dates it in the future counts as new.

A backup therefore keeps `created` again, and its restore sends it. Without that, a rerun of an old build would count as created last.

**Left.** At version 4, a backup's restore of a file that had come from the trash drops its earlier rank.

**Test.** `TestRestoreAtVersion4KeepsTheFirstWriteOfAFile`.
