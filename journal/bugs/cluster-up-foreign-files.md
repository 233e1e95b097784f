# `cluster up` overwrote files named `env` and `secret`

**Found by:** a model's independent test of the clients.

**Symptoms:** `cluster --dir . up` in a project's directory replaced both files without a message.

**Cause:** A directory without `cluster.json` counted as unused.

**Fix:** A new cluster refuses a directory that has any file that it would write, including another program's `cluster.json`.

**Tests:** `TestNewClusterOverwritesNoFile`.

**Rejected:** Requiring an empty directory: benchmarks mount disks there first.
