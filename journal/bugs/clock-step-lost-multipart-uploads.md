# A step of one clock made a multipart upload unusable

**Found by** the soak, in the fault "clock jump backward". It was a regression of the [first fix for slow clocks](slow-coordinator-clock-expired-uploads.md).

**Symptom.** Every completion of an acknowledged S3 upload got `NoSuchUpload`, on all nodes. Twelve such faults gave 43 of these answers.

**Cause.** The front end computed an expiry from one read of the clock, and the coordinator sent a second read, by whose lag the shard moved the expiry.
A step back between the two made the upload last 7 days plus the step. The soak shifts only the second read, so it hit this with each upload.
The completion's idempotency key expires with the upload. It was refused as more than 7 days ahead, and that refusal was reported as `NoSuchUpload`.

The same design had further faults. A step forward between the two reads left the expiry too early. A slow node moved the expiries that parts and commits
had only inherited. A lag under 15 minutes was not corrected, and a commit took another 15 minutes off. A correction of all clocks also put the key out of range.

**Fix.** No front end reads a clock for an expiry. A link command has a lifetime, which the shard adds to a time that a majority of its clocks has not passed.
An inherited expiry is stored unchanged, and a commit keeps it. Only the shard judges the key of a commit.

**Regression.** While one voter is silent and another clock is ahead, a lifetime starts at that clock. A model's independent test showed that the one-minute claim of a
crashed push then blocked an immutable tag for a day. A waiting push now deletes a claim whose time is over a minute from the cluster's (`TestTagClaimFromAFastClockBlocksNoLaterPush`).
Such a marker of a `HEAD` also hid the client's later ones, so that its uploads renewed no claim. It is now skipped (`TestClaimMarkerFromAFastClockHidesNoLaterOne`).

**Cost.** The lifetime replaces the coordinator's time in the command. Between an upload's expiry and the deletion of its marker, a completion can get 503.

**Tests.** `TestClockStepOfTheCoordinatorChangesNoUploadLifetime`, `TestWrongClockOfTheFrontEndChangesNoUploadLifetime`,
`TestInterruptedCompletionKeepsTheUploadLifetime`, `TestUploadCompletesAfterAllClocksWereSetBack` and `TestWrongClockOfTheFrontEndChangesNoUploadOrLease`.
The fault tests used to excuse `NoSuchUpload` from a node whose clock had jumped far. They now excuse none.
