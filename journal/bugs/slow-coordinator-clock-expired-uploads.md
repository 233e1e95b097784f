# One slow clock expired uploads at once

**Found by** a model's independent test of histories.

**Symptom.** A node whose clock was 25 hours behind acknowledged layers that were deleted within seconds, so pushes failed.

**Cause.** The coordinator computed the expiry of a lease, session or marker by its own clock. The shard enforces it by a majority's.

**Fix.** The link carries the coordinator's time. If that is over 15 minutes behind the command's, the expiry moves by the difference.
A smaller lag still shortened the lifetime, so the registry adds the distance between its clock and the namespace's, up to 20 minutes.

**Cost.** One field in the command and one in its result. A node whose clock is ahead still [keeps such links for longer](fast-coordinator-clock-extends-uploads.md).

**Tests.** `TestSlowCoordinatorClockShortensNoLifetime`, `TestFrontEndWithASlightlySlowClockShortensNoLease`.
