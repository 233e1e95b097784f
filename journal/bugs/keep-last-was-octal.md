# `--keep-last 010` kept eight

**Found by** a model's independent test of the clients.

**Cause.** The flag library reads a leading zero as octal.

**Fix.** The flag is decimal.

**Test.** `TestKeepLastIsDecimal`.
