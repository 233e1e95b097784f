# A partly deleted directory displaces a later build (open)

**Found by** a model's independent test of the cutoff. The ranks before it had the same fault.

**Symptom.** Save builds 1 to 3, add a report to build 1, and delete build 1's other files. `--keep-last 2` then deletes build 2 once it has expired, although only
build 3 was created after it.

**Cause.** A directory has no row. Its creation is the lowest of its files', which a client's delete can raise. Retention's own deletes cannot, since they precede the cutoff.

**Attempts.** None was built.

1. A link records whether it is the first file of its directories, and a directory without that file has no creation. That costs two seeks for each new path on every replica.
2. A delete leaves a row with the file's creation, until its directory is empty. That needs a new table and its removal, and misses the deletes from before the rule.

**Test.** `TestPartlyDeletedDirectoryDisplacesNoLaterOne`, an expected failure.
