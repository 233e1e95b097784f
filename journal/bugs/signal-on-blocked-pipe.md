# SIGTERM did not end a command on a blocked pipe

**Found by:** a model's independent test of the clients.

**Symptoms:** `put -` and `get PATH -` needed a second signal.

**Cause:** The signal canceled a context, which no blocked read or write observes.

**Fix:** A client command exits at most 3 s after the signal.

**Tests:** `TestCommandsChangeOnlyTheirTargets`.
