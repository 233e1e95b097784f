# A node panicked when its log was shortened during a report

**Found by** seed 5000942 of the simulation, at 8b5b7f30.

**Symptom.** `panic: entries' hi(76) is out of bound lastindex(74)`, on a node that had just resumed from a pause. Nothing was lost.

**Cause.** The report for another replica's handshake lists the unapplied membership changes. It read the last index of the log, and then
the entries up to it. In between, the log writer replaced the suffix of a deposed leader with a shorter one. The remnant of a
removed replica read its log in the same two steps.

**Fix.** Both use one function, which holds a lock against the writer's appends.

**Test.** `TestUnappliedEntriesAreListedWhileTheLogIsShortened`. The storage has no hook between the two calls, so the test repeats them.
Without the lock it panicked in 7 of 10 runs on a saturated machine.
