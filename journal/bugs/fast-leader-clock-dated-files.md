# One fast clock made `--keep-last` delete the newest builds

**Found by** a model's independent test of histories.

**Symptom.** A namespace leader's clock was an hour ahead for a while. The builds of that time then outranked their successors, which
retention deleted, and `If-Modified-Since` got 304 after an overwrite.

**Cause.** The voters' clocks corrected a command's time only if the leader's was behind.

**Fix.** A log entry also says how far its time is above the median of the voters' clocks, beyond 1 s. A file's modification time omits
that lead. Its age, and every expiry, still start at the leader's time.

**First attempt.** It lowered the command's time itself. A model's independent test then stepped all clocks forward: an idle shard still
had the voters' old times, so retention deleted a new file at once, and the trash purged a deleted one.

**The opposite case,** from a further independent test, was in e20d869 too: a silent voter lowered the majority's time, so a slow leader
beside it started ages early, and files were deleted when it returned. For the start of an age, a silent voter's clock now keeps running,
and one that was never heard agrees with the latest (`TestSlowLeaderBesideASilentVoterStartsNoAgeEarly`).

**Open.** If a fast leader has never heard one of three voters, its lead is not corrected, and `--keep-last` can still misrank. The
two live clocks cannot tell which is wrong, and the lower one would misrank beside a slow follower. No fix was tried.
`TestFastLeaderBesideAnUnheardVoterKeepsTheOrder` is expected to fail. By the code, a replica that once saw most clocks ahead also
corrects no lead up to that time, until it restarts.

**Cost.** One field in each log entry. The first save after such a step shows the old time, which keeps its order. A file that a fast
leader has dated still expires late, by that lead. The independent test expects the older builds to be gone at once, so it now finds all four kept.

**Tests.** `TestOneWrongClockDatesNoCommand`, `TestClockStepsNeitherAgeNorMisrankAFile`.
