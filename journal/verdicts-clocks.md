# Verdicts on leads about clocks

| Lead | Verdict |
|---|---|
| The bound on a leader's lead never fell after most clocks had been ahead. | Confirmed: a leader that was an hour ahead dated its commands by its own clock. [Fixed](bugs/fast-leader-clock-dated-files.md); `TestPastWrongMajorityDatesNoLaterCommand`. |
| Retention and the trash's expiry continue during a forced recovery. | Confirmed and [fixed](bugs/expiry-ran-during-a-forced-recovery.md). |
| The renewal after a `HEAD` and `--dry-run` use the coordinator's clock. | Confirmed and [fixed](bugs/slow-coordinator-clock-dropped-a-read.md). |
| With five voters and several wrong clocks, nodes twice used a wrong time for up to 10 s. | Not reproduced with a correct majority. The tester's script is lost. In process, two wrong clocks of five, with crashes and leader changes, gave no wrong time in 147 seeds if 4 s separated one pair of wrong clocks from the next (`TestTwoWrongClocksOfFiveChangeNoLikelyTime` keeps 6). Without that interval, 2 seeds did: a leader then sees over two wrong reports at once. Expiry is promised only with a correct majority, and a node keeps a wrong answer until its next. |
| A node with a wrong clock, which no namespace shard has answered since its start, judges tokens by that clock. | True. It has no majority to ask, and can read and write no path. Refusing all tokens with an expiry would break the promise that `status` and recovery need no quorum. |
| A node that restarts with a fast clock answers `key_expired` to valid keys until its first namespace answer, for up to 5 s. | True, and not changed. Safety rule 11 lets a wrong clock cost a refusal. The write has no effect, and the Go client tries another node. Waiting for the namespace would delay each operation of a batch while that is unavailable. |
| An S3 retry that is signed with the time of a node over 15 minutes behind can get 503. | True. Its signature is outside the promised 15 minutes, and safety rule 11 lets a wrong clock cost a refusal. A retry that is signed with the correct time is not affected. |
| A shard whose majority of clocks is ahead makes correct nodes refuse valid tokens, JWTs and presigned URLs. | True by the code, and not run: a node takes its time from any shard's last answer. One that is behind extends them likewise. Expiry is promised only with a correct majority in each shard. |
