# An upload with a malformed header got a reset instead of its status

**Found by** a model's test of [the two-step close](refusal-reset-the-upload.md), with bodies of 24 MiB.

**Symptom.** 9 of 9 uploads with a header of 100 kB, an invalid escape in the path or an unknown `Expect` ended with a reset or `EPIPE`.

**Cause.** Only a handler marked its connection for that close, and net/http answers 400, 417 and 431 without one.

**Fix.** A connection is marked when it becomes active, and the handler's start removes the mark.

**Left.** net/http does not report a reused connection as active if a malformed header has arrived in its first read. That upload still gets a reset.

**Test.** `TestClientThatSendsItsWholeBodyGetsTheRefusalOfItsHeader`.
