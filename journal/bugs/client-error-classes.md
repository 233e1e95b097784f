# The client's errors had wrong classes

**Found by:** a model's independent test of the clients.

**Symptoms:** The error of a truncated read matched `io.EOF`. A write whose 201 lost its body, and an unanswered write of
`CallJSON`, did not match `ErrOutcomeUnknown`. A stalled batch read did not match `ErrNoProgress`.

**Cause:** The transport's errors were wrapped unchanged, and only keyed writes recorded unanswered attempts.

**Fix:** A broken connection matches no EOF. A response that is not JSON fails its attempt, which is repeated under the same key.
Any abandoned write is marked.

**Tests:** `TestTruncatedReadDoesNotMatchEOF`, `TestUnansweredWriteHasAnUnknownOutcome`,
`TestStalledBatchReadMatchesErrNoProgress`.
