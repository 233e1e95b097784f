# A shard refused keyed writes after its clocks had run ahead

**Found by** a model's reading of the journal, and reproduced only in process.

**Symptom.** All clocks of a shard were a year ahead for 30 s. Afterwards it refused every idempotency key, and so every write of the CLI.

**Cause.** The bound below which keys are refused followed the clocks, and must never fall.

**Fix.** A key must be refused only if a result with its expiry was pruned. The shard keeps the 16 longest ranges below the bound, of at
least 10 minutes, from which it has pruned none. It accepts an unexpired key in such a gap. A merge keeps what both shards have in common.

**Cost.** A prune seeks once for each partition that it removes. Keys that expire near those of the pruned results are still refused,
until the longest of those has expired at most. A wrong majority still expires files early, as the manual says.

**Rejected.** A limit on the rate of the bound does not survive a restart with wrong clocks.

**Test.** `TestKeyedCommandsResumeAfterAllClocksRanAhead`. The gaps hid the mutation `rule-11-trust-one-clock` in 2,500 seeds, because
the simulation finds it by refused keys. That mutation now disables them too.
