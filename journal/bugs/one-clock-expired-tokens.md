# One wrong clock expired tokens early or late

**Found by** a model's search for readers of the wall clock, and reproduced in process.

**Symptom.** A node whose clock was ahead refused valid tokens, and one whose clock was behind accepted expired ones. New tokens got their
expiry from that clock too.

**Fix.** A node uses the time in its last answer from a namespace leader, if its own clock differs by over 1 s.

**First attempt.** It still verified a JWT by the local clock. A model's independent test then exchanged an expired one at a slow node, for
a token that was valid on every node.

**Cost.** One query after a start, and one every 5 s while the node checks tokens or its clock is wrong. After all clocks are stepped, tokens follow within about 10 s.

**Limits.** A node that no namespace shard has answered since its start has only its own clock.

**Further find.** A clock that was wrong by 10 minutes accepted expired presigned URLs, and refused valid ones and unexpired idempotency keys.
A URL now expires by the same time as tokens. A key is valid if either time says so
(`TestPresignedURLExpiresByTheClusterTime`, `TestFastCoordinatorAcceptsAnUnexpiredKey`). That fix at first answered 503 to every presigned URL
on a node that was wrong by over 15 minutes, because its clock dated uploads. [It no longer does](clock-step-lost-multipart-uploads.md), so the refusal is gone.

**Tests.** `TestOneWrongClockChangesNoTokenExpiry`, `TestTokenLifetimesStartAtTheTimeOfTheMajority`,
`TestJWTExpiresByTheTimeOfTheMajority`.
