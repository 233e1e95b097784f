# One wrong clock expired tokens early or late

**Found by** a model's search for readers of the wall clock, and reproduced in process.

**Symptom.** A node whose clock was ahead refused valid tokens, and one whose clock was behind accepted expired ones. New tokens got their
expiry from that clock too.

**Fix.** A node uses the time in its last answer from a namespace leader, if its own clock differs by over 1 s. Authentication still waits
for no other node.

**First attempt.** It still verified a JWT by the local clock. A model's independent test then exchanged an expired one at a slow node, for
a token that was valid on every node.

**Cost.** One query after a start, and one every 5 s while the node checks tokens or its clock is wrong. After all clocks are stepped, tokens follow within about 10 s.

**Limits.** For the first 5 s after a start, or until a namespace shard answers, the node has only its own clock. That clock also still
judges the dates of S3 signatures and presigned URLs.

**Tests.** `TestOneWrongClockChangesNoTokenExpiry`, `TestTokenLifetimesStartAtTheTimeOfTheMajority`,
`TestJWTExpiresByTheTimeOfTheMajority`.
