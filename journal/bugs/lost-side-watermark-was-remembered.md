# A host that had joined the lost side kept that side's watermark

**Found by** a model's reading of [a related fix](lost-side-deleted-blobs.md), and reproduced only in process.

**Symptom.** After it had rejoined the survivors, such a node took the watermark for raised, while their namespace still accepted a link
with a lower epoch. As an index leader it could have reclaimed that link's content.

**Cause.** A watermark only rises, so each node and the collector cached it for the life of the process. The lost side has its own floors.

**Fix.** A node forgets the value when it learns of a loss, and the collector when its leadership ends.

A node can ask the lost side's collector again between learning of the loss and of the new shards, so it also forgets the value when its
shard map shows that collector's replacement (`TestWatermarkIsForgottenWhenItsCollectorIsReplaced`; found by reading).

**Cost.** One more round of reports if a node leads the first namespace shard again.

**Test.** `TestWatermarkOfTheLostSideIsForgotten` failed 12 of 12 runs without either half.

**Wrong guesses.** The test first raised the watermark far into the future, but a floor advances the epoch clock too. It then passed without
the collector's half, because routine requests had overtaken the old value.
