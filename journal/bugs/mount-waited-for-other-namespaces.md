# A mount did not end while another mount namespace had a copy of it

**Found by** a model that wrote none of it ([the check](../cache-check.md)).

**Symptoms.** `mount TREE DIRECTORY -- COMMAND` outlasted its command for as long as a process lived that had run `unshare -m` meanwhile, as a sandbox does. After a
signal, seven mounts exited with an error, and left their temporary caches. `TestMount` failed with "context canceled" in 3 of 60 runs on a shared machine.

**Cause.** go-fuse's `Unmount` waits until the kernel ends the connection, which it does with the last copy of the mount. That explains the first symptom. The others
were not traced, but another program on that machine was running in a mount namespace of its own.

**Fix.** The command detaches the directory and exits. The other copies then give errors.

**Wrong guess.** The test had just stopped a node, so the closing of the lease was suspected. That has a timeout of 2 s, and the test failed after 3 s.

**Test.** `TestMount`.
