# `get -r` made private directories readable

**Found by:** a model's independent test of the fixes to the clients.

**Symptoms:** After `put -r ~/.ssh cache/.ssh`, `get -r cache ~` changed `~/.ssh` from 700 to 755. With another umask, it
changed the directories of an identical tree.

**Cause:** A regression of [an earlier fix](get-tree-existing-entries.md), which took an absent marker for the default mode. The
root of a `put -r` and its parents have no marker, whatever their modes.

**Fix:** Without a marker, only the owner gains access. Other users lose the write access that the umask denies, unless the
directory has the setgid or sticky bit.

**Tests:** `TestCommandsChangeOnlyTheirTargets`.

**Open:** A directory that an earlier tree made private stays so, although the new tree has the default mode there. The stored
data of the two cases is identical. A subtest is expected to fail.

**Rejected:** A marker for the root would cover neither its parents nor existing trees. The root's depth in each file's metadata
would make a repeated save under an immutable prefix fail after an upgrade.
