# A replica diverged after an upgrade from format 1

**Open. Found by** `TestInterruptedUpgradeAfterStop/ad0dd7d` on 21de5b3e, in one of its two last runs. The other releases passed both.

**Symptom.** From the first comparison after the finalization on, one of three replicas of an index shard had one row more than the others. It still had after five minutes, so `fsck` never
became clean. The test had removed the data directories, so we do not know the row.

**Suspected cause.** [Format 1 queued repairs at other times](format-2-replay.md). A replica that applies an entry of that format only after the upgrade can thus queue a request
that the others lack. If it is no leader, nothing finishes that request. Such a row would be a needless check, and no loss. We have not confirmed that.
