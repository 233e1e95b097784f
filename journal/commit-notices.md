# A notice replaces a late Commit

## Problem

With [offers](offers.md), a new small save still waited for two leaders, and a duplicate for one. On 400 hosts, the slowest 1% of new saves had spent as long in `Commit` as in `Link`: 193 and 199 ms.
That wait makes acknowledged content findable by its hash, and [five ways to drop it](fewer-hosts-per-save.md#the-wait-for-the-commit-stays) had each lost that guarantee or gained nothing.

## Options

| Option | Verdict |
|---|---|
| An intent at the index leader, logged beside the offer | Not built. It starts about 6 ms earlier, and the pauses that make the tail last 50 to 500 ms. |
| A miss asks the voters for their pending blobs | Not built. It needs five of six answers, and a move of a voter takes the evidence away. |
| A new leader delays its misses until the watermark has passed its election | Not built. Each registry `HEAD` of a new layer would wait 20 s after an election. |
| **After the usual delay of a hedge, write the `Commit` as a notice to a second shard** | Built and kept. |

A leader cannot be hedged, but the save needs only that *some* log has the blobs, where a miss will look. The second shard is that of the fingerprint with its first bit inverted. Whoever would report
a miss reads the notices there, sends their `Commit`s, and only then reads the entry. The other order would be wrong: a notice is removed once the entry exists.

A `Commit` may already be sent by anyone at any time, so a notice cannot harm stored data. It stays until the watermark has passed it. The acquisition of its link has then listed the blobs, or the link is fenced.

| What else the wait gave | Now |
|---|---|
| It revealed a blob on a retiring node. | The namespace refuses such a link first, and the removal waits for the watermark before the index refuses a blob. |
| It ended the claim, and let the save list its third replica. | The `Commit` continues after the acknowledgement, and does both. |
| The coordinator cached the entry. | It does not after a notice, since a duplicate could then link to an entry that does not exist yet. |

## Results

[In simulated time](../docs/internals/benchmarking.md#latency-in-simulated-time), with 12,000 files and two runs each, in ms:

| | New, p50 | p99 | Duplicate, p99 | Round trip, p99 |
|---|---|---|---|---|
| Offers alone | 15.7; 15.7 | 124; 137 | 87; 111 | 71; 80 |
| With notices | 15.6; 15.6 | 109; 96 | 100; 99 | 79; 74 |

The tail of new saves is now that of duplicates, which notices do not affect. We did not measure them on real processes.

At first only offers were hedged. On 400 hosts, 25 nodes had become slow within a minute, which would leave up to a sixth of the groups without offers. Their saves now get notices too.

## The price

A save by hash that misses, and whose size is unknown or at most 64 KiB, makes a second linearizable read, and fails if that shard is unavailable. The advisory misses of `put -r` do not.
A node spends at most a tenth of its `Commit`s on notices, after a burst of 20, so an overload is not amplified. The operator's query for the location of a content by its hash reads no notice.

## Checks

The model has the notice of one save, and finds a miss that ignores it and a removal at the namespace's floor instead of the watermark. The simulation finds the mutations `notice-is-ignored`
and `notice-is-not-written` at seed 3. At first a fault cut a coordinator off from its index leader, which reached a notice once in 100 seeds. A patch now delays the `Commit`s.
