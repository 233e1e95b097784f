# `get PATH /dev/stdout` replaced the redirected file

**Found by:** a model's independent test of the clients.

**Symptoms:** With `>> log`, the log lost its other lines. If the output was an unlinked file, the link `/dev/stdout` itself was
replaced.

**Cause:** The name resolved to a regular file, which got the atomic rename.

**Fix:** The links are followed one at a time, and a name under `/proc/PID/fd` or `/dev/fd` is written through its descriptor.

**Regression:** A second test found that a number which the caller had not opened named the command's own connection, and the
command exited with 0. Descriptors with `FD_CLOEXEC`, which no inherited one has, are now refused.

**Tests:** `TestCommandsChangeOnlyTheirTargets`.
