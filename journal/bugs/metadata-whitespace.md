# A space after a metadata value blocked the rerun of `put -r`

**Found by:** a model's independent test of the clients.

**Symptoms:** Under an immutable prefix, an identical rerun reported a conflict.

**Cause:** HTTP trims the headers of a large file, and the check compared the untrimmed value.

**Fix:** `put` trims its values.

**Tests:** `TestCommandsChangeOnlyTheirTargets`.
