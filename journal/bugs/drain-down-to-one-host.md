# A drain down to one host was accepted

**Found by** a model's independent test of the operator's commands.

**Symptom.** Two containers on one kernel, without `--host`, counted as two hosts. The drain of the only other host was accepted, and every save got 503.

**Cause.** The control command counted the stored host names. Only the mirror merged those of one kernel.

**Fix.** The command merges them too, and counts with `core.CountHosts`. A new field selects that, so older log entries keep their effect.

**Test.** `TestDrainCountsTheContainersOfOneKernelAsOneHost`.
