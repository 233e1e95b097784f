# `get -r` made private directories readable

**Found by:** a model's independent test of the fixes to the clients.

**Symptoms:** After `put -r ~/.ssh cache/.ssh`, `get -r cache ~` changed `~/.ssh` from 700 to 755. With another umask, it
changed the directories of an identical tree.

**Cause:** A regression of [an earlier fix](get-tree-existing-entries.md), which took an absent marker for the default mode. The
root of a `put -r` and its parents have no marker, whatever their modes.

**Fix:** Without a marker, only the owner gains access. Other users lose the write access that the umask denies, unless the
directory has the setgid or sticky bit.

That left a directory private that an earlier tree had made so, because the stored data of the two cases was identical. Each entry
of `put -r` now has the metadata `file-parents`, which names its parents that had the default mode. One without a marker gets the
default mode if all entries below it name it.

**Cost:** About 33 bytes of metadata for each file in a subdirectory. Immutability and the trash ignore it, as they do the time.
Trees of earlier releases lack it, and so widen no directory.

**Tests:** `TestCommandsChangeOnlyTheirTargets`.

**Rejected:** A marker for the root would not cover its parents. The root's depth alone would be wrong after a `cp` into
another directory, so the record has a checksum of the names.

**Regression:** The record first named all saved parents. A model's test found that a private one was then widened if its marker was
missing, as after an interrupted `put -r`.
