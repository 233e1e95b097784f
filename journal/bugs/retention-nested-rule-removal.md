# The removal of a nested rule deleted files in use

- **Found by:** A model's independent test of policies.
- **Symptom:** After `retention rm` of a nested rule, the enclosing `--since-read` rule deleted files and images that
  were read every second.
- **Cause:** Only the longest rule decides whether reads are recorded. The enclosing rule took the missing records for
  an absence of reads.
- **Fix:** The removal advances the enclosing rule's `ReadsRecordedSince`, by the function that a change of one rule
  uses. A new bit in the command keeps the effect of logged ones.
- **Cost:** The whole enclosing rule may delete nothing for one age.
- **Tests:** `TestRemovalOfNestedRuleTreatsUnrecordedReadsAsRecent`, `TestRetentionMatchesModel`.
