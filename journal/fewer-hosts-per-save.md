# Fewer hosts for a save to wait for

## Problem

On 400 hosts, the slowest 1% of new saves spent 343 ms in the lookup, 332 ms in the seal, and 353 and 366 ms in the parallel `Link` and `Commit`. Each step waited for one particular host.

## Method

The commit "Add switches for alternative designs of the save" selects each design by an environment variable, and "Remove the switches for alternative designs of the save" removes that.

- **Paused hosts.** 24 in-process nodes run in simulated time, with a one-way delay of 0.5 to 2 ms and blob fsyncs of 1 ms. Every 80 ms, a random node other than the two coordinators pauses for 60 ms. One coordinator
  saves 3,000 new files of 1 KB, and the other saves them again. The cluster has few shards, so the position of their leaders causes most of the spread between the three runs.
- **24 processes.** `scripts/local-fleet.sh --preset hot --shards 92 --rate 800 --seconds 16 fleet --count 2000`, three runs of each design on a 32-core VM. Other tenants took so much of it that
  the p99 of a bare round trip ranged from 0.8 to 116 ms. Only ratios within one run are usable.

| Paused hosts | New: mean | New: over 25 ms | Duplicate: mean | Duplicate: p99 |
|---|---|---|---|---|
| As chosen | 11.9, 13.1, 13.3 ms | 2.5, 5.2, 6.0% | 8.4, 12.0, 12.1 ms | 28, 57, 59 ms |
| Without the [third replica](third-replica.md) | 14.2, 14.2, 14.3 | 7.0, 7.2, 7.7 | 11.8, 12.1, 12.1 | 57, 59, 59 |
| Without the lookup at a follower | 12.4, 13.0, 13.2 | 3.0, 5.0, 5.4 | 11.7, 12.5, 12.6 | 58, 64, 64 |
| Acknowledged before the `Commit` | 9.3, 12.2, 12.4 | 1.8, 4.4, 5.1 | 10.2, 10.7, 11.7 | 30, 42, 49 |

The last row changes nothing for duplicates, so its figures for them show the noise. The p99 stays near one pause in nearly all runs, because every save still needs its namespace leader.

## A follower answers a late lookup

A hit may be of any age, and a follower's state is one that the leader once had. After the router's usual 20 to 150 ms, the coordinator therefore asks one follower too, and takes its hits. Reads of
uncached content do the same. The gain above is within the noise, because a pause of 60 ms is only three times that delay. With a leader that is 1 s late, a duplicate and a read together take under 250 ms
(`TestFollowerAnswersForALateIndexLeader`).

Only a save's first lookup may use a follower. A later one follows a fence, and a lagging follower could return the reclaimed entry again and again.

The model already lets a lookup be used after any delay. The simulation pauses the index leader before duplicates that stall across a reclamation, and the mutation
`rule-10-follower-hit-with-current-epoch` failed at seed 48.

## The wait for the `Commit` stays

That wait makes acknowledged content findable by hash. We built an acknowledgement without it, to bound the gain.

| 24 processes: new saves over duplicates of the same run | With the wait | Without |
|---|---|---|
| p50 | 1.49, 1.58, 1.61 | 1.40, 1.46, 1.52 |
| p99 | 1.20, 1.46, 1.49 | 0.79, 1.04, 1.40 |

It gains about 7% at the median of new saves, and perhaps a quarter at their p99. The `Commit` runs beside the `Link`, and its leader has answered the lookup a few milliseconds earlier. We found no way to have that gain and keep the guarantee.

| Option | Why not |
|---|---|
| The leader's claim delays the misses until the `Commit` arrives | A new leader, or half of a split, has no claims. It would report acknowledged content as missing. |
| A new leader also delays its misses for 2 s | That is a timing assumption, and every digest-first upload of new content would wait after each election. |
| A miss waits for the watermark | It takes seconds, and involves every namespace shard. |
| Log an intent beside the seal, and let the `Acquire` list the blobs | The save still waits for that entry, with only the seal's 2 ms as slack. The first read of each file would have to write the `Commit`. |
| `Commit` beside the seal, with IDs that the coordinator chooses | The entry lists blobs that may never exist. Nothing finds those if the coordinator dies. |

Storing small content with its index shard would merge the lookup, the seal and the `Commit`. [Offers](offers.md) and [notices](commit-notices.md) followed instead.
