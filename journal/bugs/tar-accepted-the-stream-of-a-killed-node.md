# tar accepted the stream of a killed node

**Found by:** a `SIGKILL` of the serving node during the documented `curl | tar -x`, for a tree of 3,000 files.

**Symptoms:** In three of three runs, `tar` extracted 100 files and exited with 0, and so did the pipeline. `curl` exited with 18. The documentation
promised that both fail.

**Cause:** A node that cannot read a member sends a header without content, but a killed node sends nothing more. It waits between two segments, so
its stream usually ends between two members.

**Rejected:** Withholding the end of each segment until the next is ready. GNU tar 1.34 also exits with 0 after 1, 276 or 511 bytes of a header, and a
connection can break at any byte. That would make the case rarer, and let a pipeline without the check pass its tests.

**Fix:** The documentation states that only the exit status of `curl` shows a complete stream, and its example sets `pipefail`. `get -r` into a directory was
not affected: it continues on another node.

**Tests:** None, since no code changed.
