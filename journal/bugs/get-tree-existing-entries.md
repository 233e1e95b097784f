# `get -r` damaged files through the entries of a used directory

**Found by:** a model's independent test of the clients.

**Symptoms:** With exit status 0, it wrote a directory's files through an earlier build's symbolic link, changed the mode of
hard-linked files outside its target, kept an earlier build's directory modes, and let a default ACL clear permission bits. `cp
-r` kept an outdated directory marker.

**Cause:** Any entry that opened as a directory was accepted, and a matching file was updated in place. Only markers set directory
modes, and only the umask was expected to mask a mode.

**Fix:** A link is replaced by the directory. A file with other hard links is replaced by a local copy if its attributes must
change. A directory with files of `put -r` and no mode in a marker [approaches the default
mode](get-tree-widened-private-directories.md). `cp -r` clears an outdated marker.

**Cost:** A link inside the target no longer redirects a directory; a test that expected that now expects the replacement. One
`fchmod` for each file.

**Tests:** `TestCommandsChangeOnlyTheirTargets`.

**Rejected:** Resetting every directory without a marker would open private directories when a tree comes from an S3 tool.
