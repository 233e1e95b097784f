# One wholly lost shard stopped `resume`, `fsck` and reclamation permanently

**Found by** a model's independent test of the documented limits.

**Symptom.** `declare-lost` succeeded, but the range never got a shard again.

**Cause.** The recovery skipped such a range so that it would not silently become empty, and nothing could override that.

**Fix.** The command names the range and changes nothing, so its nodes can still return. With `--abandon-lost-ranges` it gives the range an
empty shard, and prints it. Control is rebuilt from a mirror without that flag. The first reproduction expected the plain command to
succeed, and now needs the flag.

**Cost.** The other shards are not recovered until the operator has decided.

**Test.** `TestWhollyLostShardIsAbandonedOnlyOnRequest`, `TestRecoveryNamesARangeWithoutACopy` and `TestRecoveryRestoresControlFromAMirror`.
