# One slow clock expired uploads at once

**Found by** a model's independent test of histories.

**Symptom.** A node whose clock was 25 hours behind acknowledged layers that were deleted within seconds, so pushes failed.

**Cause.** The coordinator computed the expiry of a lease, session or marker by its own clock. The shard enforces it by a majority's.

**First attempt.** The link carried the coordinator's time. If that was over 15 minutes behind the command's, the expiry moved by the difference.
This [made uploads unusable](clock-step-lost-multipart-uploads.md) when the clock was stepped.

**Fix.** The link carries a lifetime, which starts at the shard's time.

**Cost.** One field in the command and one in its result.

**Tests.** `TestSlowCoordinatorClockShortensNoLifetime`, `TestFrontEndWithASlightlySlowClockShortensNoLease`.
