# Which clock expires idempotency keys

## Problem

A shard must keep a keyed result until the key expires, and refuse the key from then on. Safety needs
only that the two happen in one log entry. Availability needs that entry not to come early, because
the bound never moves back.

## Options

| Source of the bound | One leader's clock jumps a year ahead for a minute |
|---|---|
| The highest leader timestamp in the log (the starting design) | The shard refuses every keyed write for a year. |
| Leader time, limited to twice the monotonic rate | A minute of refusals, but after long downtime results pile up while it catches up. |
| The newest expiry among the stored results | Refusals for as long as the longest key, which is days for a large upload. |
| The median of the voters' clocks | No effect. |

Raft messages carry the sender's time, so the median costs nine bytes a message. We chose it, and
expiring links and retention use it too. `TestExpiringResultOutlivesEpochsAndOneWrongClock` covers
the jump. If a majority of a shard's voters run far ahead at once, the shard
[keeps gaps below the bound](bugs/clocks-ahead-blocked-keyed-writes.md).

The reclaim delay counts epochs for the same reason: a release stamped by a clock that was a year
ahead would have kept its bytes for a year.
