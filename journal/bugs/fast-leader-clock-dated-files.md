# One fast clock made `--keep-last` delete the newest builds

**Found by** a model's independent test of histories.

**Symptom.** A namespace leader's clock was an hour ahead for a while. The builds of that time then outranked their successors, which
retention deleted, and `If-Modified-Since` got 304 after an overwrite.

**Cause.** The voters' clocks corrected a command's time only if the leader's was behind.

**Fix.** A leader derives three times from the voters' clocks (`clock.go`): things expire by the earliest, ages start at the latest, and
the likely one orders the commands. If any clocks disagree, only fresh reports count, and the leader asks for them before it proposes.
Beside a silent voter, two clocks cannot tell which is wrong. The likely time then continues by the monotonic clock from their last
agreement. Messages and the shard's state carry it to the next leader.

**Earlier attempts.** Each covered one case, and a model's independent tests found the next.

1. The command's time was lowered to the median. After all clocks were stepped forward, an idle shard still had the voters' old times, so
   retention deleted a new file at once.
2. Only the modification time was lowered. A fast leader's files then expired late, by its lead. A silent voter still lowered the
   majority's time, as in e20d869, so a slow leader's files were deleted when it returned.
3. For the start of an age, a silent voter's clock kept running. A fast leader that had never heard one voter still misranked its files, and
   so did one that had once seen most clocks ahead, because its bound never fell.

A model's independent test of the fix found two more cases. A leader that was paused for over a minute had no reports left, trusted its own
clock, and deleted new files. A write between the answers of two followers did not wait for the second, and so expired late.

**Cost.** Two fields in each message and each response, and one in each log entry and in the state. While a clock is wrong, a write to an
idle shard takes one more round trip, or up to 100 ms more if a voter is silent and not yet suspected. Files still expire late only
beside a silent voter.
The first write after a restart of all voters takes that round trip too.

**Tests.** `TestWrongMinorityOfClocksChangesNoOrderAndShortensNoAge` draws leaders, crashes, restarts and offsets from seeds. Single
cases are in `command_time_test.go` and `clock_test.go`, and in `TestClockStepsNeitherAgeNorMisrankAFile`.
