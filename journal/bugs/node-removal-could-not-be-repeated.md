# The documented `node remove` loop never ended

**Found by** a model's independent test of the operator's commands.

**Symptom.** Once the first of two hosts was removed, each repeat failed on its name, and the second was never removed.

**Cause.** The command resolved names among the present members only.

**Fix.** A removal falls back to the former members, and continues after a refused node. A name that never existed is still an error, so that a typo cannot pass for a removal.

**Test.** `TestRemovalOfHostsCanBeRepeated`.
