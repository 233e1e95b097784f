# Saves that fitted a quota got 507 or 503 on a slow cluster

**Found by** a model's independent test with 112 clients that saved and deleted through one node of a busy machine.

**Symptoms.** About 7 saves got 507, and 9 of 1,135 in another run got 503, although the files of all clients together fitted the quota.

**Causes.** The answers of the first run were not kept. Five further runs on real processes, with CPU contention or paused nodes, showed
neither answer, so it is not known which cause they had. Each of these was reproduced in process:

- After a poll that had timed out, the previous measurement refused the save, although it included files that were deleted since.
- A save that had linked but not ended counted twice, as a file and as a reservation. After 2 s of that, another save got 507.
- A save had 20 polls, including those that it spent behind others in the queue.

**Fix.** Only a measurement that began after the save can refuse it. Estimates and reservations delay it, for up to 25 s. A node measures
a prefix itself after the collector's first omission, instead of its third.

**Cost.** While a prefix cannot be measured, a save beyond the last measurement gets 503 instead of 507. Behind a stalled save whose bytes
it needs, it waits for up to 25 s instead of 2 s, and then gets 503.

**Tests.** `service/quota/false_refusal_test.go`. `TestOverlappingSavesOfOnePathAreChargedOnce` expected 507 beside a save that had not
linked. It now expects 503 there, and 507 after the link.
