# Commands counted directory markers differently

**Found by:** a model's independent test of the clients.

**Symptoms:** `rm -r --dry-run a/` printed `a/` twice. `rm -r` and `du` counted markers as files, unlike `put -r` and `get -r`.

**Cause:** The preview printed both the path and its listing. The result of a delete has no path by which to recognize a marker.

**Fix:** No count of a tree's files includes markers.

**Tests:** `TestCommandsChangeOnlyTheirTargets`.
