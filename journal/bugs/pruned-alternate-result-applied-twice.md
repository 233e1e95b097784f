# An S3 retry applied twice after most clocks had been ahead

**Found by** a model's independent test of histories. e20d869 has the bug too.

**Symptom.** Two of three clocks ran 45 minutes ahead for a short time. The retry of an earlier PutObject then applied again, and undid a later save.

**Cause.** Attempts that are signed on either side of a half hour have different expiries, and each looks for a result under both. The shard refused a retry only
if the results under its own expiry were pruned. The first attempt's had gone 30 minutes earlier.

**Fix.** A command that may be a retry is also refused once the results under its other expiry are pruned.

**Rejected.** The same rule for all commands would fail first attempts of long uploads, whose other expiry can be only 15 minutes away. An attempt that says
`attempt=1` is therefore exempt. The script that found the bug sent that header in its retry too, and now sends `attempt=2`, as SDKs do.

**Regression.** A model's independent test of this fix found that a node 20 minutes behind refused retries. It had judged signatures by its own clock, so an SDK
adopted that time for its second attempt, whose other expiry had then passed. A signed header is now also valid by the cluster's time, so the first attempt succeeds
(`TestSignedHeaderIsValidByTheLocalOrTheClusterTime`). A retry that is signed with the slow node's time, as in the tester's script, can still get 503. It is
over 15 minutes old, and the result of an earlier attempt may be gone.

**Failed repair.** At first only the cluster's time counted. A further test showed that two slow clocks of seven, as the majority of one shard, then made the correct nodes refuse
nearly all S3 requests. So did a step of all clocks, for 3 to 5 s.

**Cost.** One field in each command. With correct clocks, a retry that takes over 15 minutes from its signature can get 503, and is then repeated.

**Tests.** `TestRetryIsRefusedOnceTheAlternateResultIsPruned`, and `TestSlowRetryIsRefusedAfterTheAlternateExpiry` for a slow retry under correct clocks.
