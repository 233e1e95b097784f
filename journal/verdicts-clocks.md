# Verdicts on leads about clocks

| Lead | Verdict |
|---|---|
| The bound on a leader's lead never fell after most clocks had been ahead. | Confirmed: a leader that was an hour ahead dated its commands by its own clock. [Fixed](bugs/fast-leader-clock-dated-files.md); `TestPastWrongMajorityDatesNoLaterCommand`. |
| Retention and the trash's expiry continue during a forced recovery. | Confirmed and [fixed](bugs/expiry-ran-during-a-forced-recovery.md). |
| The renewal after a `HEAD` and `--dry-run` use the coordinator's clock. | Confirmed and [fixed](bugs/slow-coordinator-clock-dropped-a-read.md). |
