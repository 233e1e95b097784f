# An old copy of a disk stayed online in its place

**Found by** a model's independent test, as a lead.

**Symptom.** An old copy of a `--disk` was mounted or renamed over it under a running node, and `status` stayed healthy. Missing extents showed
within two minutes, and missing blob files only at the daily audit.

**Cause.** The node reads the disk's label once a second, and a copy has the same label.

**Fix.** It also compares the label's device and inode. After a change the disk goes offline and is attached again, which starts the audits.
That costs one `stat` a second and one open file for each disk.

**Test.** `TestCopyThatReplacesAnOnlineDiskIsAttachedAgain`.
