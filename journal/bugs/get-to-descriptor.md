# `get PATH /dev/stdout` replaced the redirected file

**Found by:** a model's independent test of the clients.

**Symptoms:** With `>> log`, the log lost its other lines. If the output was an unlinked file, the link `/dev/stdout` itself was
replaced.

**Cause:** The name resolved to a regular file, which got the atomic rename.

**Fix:** The links are followed one at a time, and a name under `/proc/PID/fd` or `/dev/fd` is written through its descriptor.

**Tests:** `TestCommandsChangeOnlyTheirTargets`.
