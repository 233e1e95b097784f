# One fast clock made `--keep-last` delete the newest builds

**Found by** a model's independent test of histories.

**Symptom.** A namespace leader's clock was an hour ahead for a while. The builds of that time then outranked their successors, which
retention deleted, and `If-Modified-Since` got 304 after an overwrite.

**Cause.** The voters' clocks corrected a command's time only if the leader's was behind.

**Fix.** The time is also at most 1 s above the median of the voters' clocks. A silent voter's last time advances by the monotonic
clock, and one that was never heard counts as agreeing, so that an outage dates no file too early.

**Cost.** One more median for each log entry. If the messages of most voters are delayed by over a second, times are early by the excess.
So are those of a cluster on one machine between the end of a system suspend and the next heartbeat.

**Test.** `TestOneWrongClockDatesNoCommand`.
