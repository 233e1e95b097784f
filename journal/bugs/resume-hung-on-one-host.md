# `recover resume` on the only survivor ran into its timeout

**Found by** a model's independent test of the operator's procedures.

**Symptom.** After a minute, the command said that no endpoint had answered.

**Cause.** It raises the floors of the namespace, which accepts no command that only one host would store.

**Fix.** With members on one host, it is refused at once, and asks for a second host.

**Test.** `TestResumeOnTheOnlySurvivorAsksForASecondHost`.
