# A mount returned bytes of a cache file that was damaged while it was open

**Found by** a model that wrote none of it ([the check](../cache-check.md)).

**Symptom.** A program read 10 bytes of a cached file of 300 MB. Seven bytes of the cache's copy were then overwritten, and a read at their offset returned them.

**Cause.** The client hashed a large cached file once, and then read it again without a check. A mount did so for as long as the file was open, and an extraction
during its copy.

**Fix.** The verification records an XXH3 of each 64 KiB, and every later read compares it. A mismatch fails the read and removes the copy, so the next open downloads it.
A private copy of the file would have doubled the disk space and the time of each first read.

**Also.** `pathconf` gave a name limit of 0 and `statfs` a block size of 0, listings lacked `.` and `..`, and a command that a signal had killed gave the exit status 1.

**Test.** `TestMount`.
