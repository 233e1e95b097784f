# An empty argument selected the whole volume

**Found by:** a model's independent test of the clients.

**Symptoms:** `protect rm ""`, `quota rm ""` and `retention rm ""` removed the policy of all paths. `put -r` and `cp -r` wrote to
the root. `--overwrite=` meant true.

**Cause:** Only some commands checked for an empty value.

**Fix:** All commands refuse an empty required argument or Boolean value. `--all-paths` accepts an empty path.

**Cost:** Scripts that mean the whole volume must add `--all-paths`.

**Tests:** `TestCommandsChangeOnlyTheirTargets`.
