# A new rule deleted a layer that a `HEAD` had just found

**Found by:** a model's review of the code; reproduced by the test below.

**Symptom:** A push skipped a layer of an old image. A short rule that was set just then deleted both, and the push got 400.

**Cause:** Without a short rule, a `HEAD` left a lease of under 12 hours as it was. Retention deletes the leases that predate their image.

**Fix:** A writer's `HEAD` renews any lease that is a second old.

**Cost:** At most about one write a second for each such blob, instead of one in 12 hours.

**Test:** `TestRetentionKeepsBlobThatPushFoundBeforeTheRule`

**Regression:** A model's test found that such a renewal during a manifest's push left the layer counted as an unfinished upload. The
push now clears that mark again after a conflict (`TestHeadDuringAPushLeavesNoUploadMark`).
