# A slow coordinator dropped the record of a read

**Found by** a model's independent test of clocks. e20d869 has it too.

**Symptom.** A node whose clock was 50 s behind served a file that was 50 s old. A rule of 60 s with `--since-read` deleted it within 25 s.

**Cause.** A read needs no record if the last use is recent, and the coordinator judged that by its own clock.

**Fix.** Each answer of a namespace leader carries a time that a majority's clocks have not passed, and the coordinator judges by that. The
renewals of an image and of a blob's lease after a `HEAD` had the same mistake, and so had `retention set --dry-run`.

**Cost.** Two fields in a response. While one voter's clock is ahead, more reads are recorded than necessary.

**Tests.** `TestSlowCoordinatorRecordsEveryNeededRead`, `TestHeadRenewsThroughAFrontEndWithASlowClock`,
`TestRetentionPreviewUsesTheClocksOfTheVoters`.
