# The spread of a new cluster

## Problem

A new cluster has one namespace shard and four index shards. On 96 hosts its fill reached 22,500 files a second, three hosts held up half of the batches, and one node ended with 64 replicas at a median
of 11. With six voters it was 16,400 files a second. The goal is 200,000 on 400 hosts within a minute. Splits, handovers and moves also showed in the p99.

## Causes

Each was found in the nodes' logs, merged by time.

| Cause | Evidence | Change |
|---|---|---|
| A change of replicas waited in the log behind all queued commands, and a move takes three in turn. | With 38,400 files in flight on 24 nodes of a busy machine, 14 moves in 25 s. | At most 2,048 commands are proposed ahead, and the rest wait before the log. The same run made 52 moves, and logged no save with an unknown outcome, against 2,631. |
| The old leader campaigned against its successor. | Terms rose by two with the cause `restarted_voter`, 10 ms after a handover, without any restart. | [The bug](bugs/leader-deposed-its-successor.md). |
| A learner that missed the report of its busy leader forced a new term. | Reading the handshake; a test shows it. | It repeats the round three times. |
| With one voter in each zone, a shard tried one zone, and stayed if its fullest node was in another. | 43 moves in 32 s while a node had over three times the median. | It also tries the zone of its fullest voter. |
| Each move waited for a random delay of several seconds. | The same | The surplus shards of a crowded node move at once. |
| A move waited until all voters were current. | One starved voter held the shards of a hot range on their hosts for 40 s. | A surplus shard needs only a current majority. |
| A split made two parts, and could interrupt a relocation. | Four shards after 9 s, in simulated time | Up to eight parts. A relocation finishes first. |
| All parts had one leader, which then had smaller batches than before. | Six of its shards elected other leaders within 6 s of a split into eight. | A new busy shard is handed over first. |

I first blamed all `restarted_voter` elections on the learners. The first test for the handover then passed without its fix: the successor's own messages arrive in order, and only
another voter can report the new term early.

Most of the writes with an unknown outcome in [hot-ranges.md](hot-ranges.md) were probably harmless. The Go client hedges a slow save and cancels the loser, whose node logs that. A run with 65 such lines had no
failed save, and none that took over 1.2 s.

## Options

| Option | Verdict |
|---|---|
| Split the index in advance, by the number of hosts | Not built. The namespace needs a quick spread anyway, and each further index shard makes every batch dearer. |
| Add all learners of a relocation at once | Not built. The planner and the handshake assume one, and several shards already move in parallel. |
| No delay for any move from a node above the mean | Not built. All its shards would leave, and others would then return. |
| Split eagerly until each host leads a shard (the old rule) | Replaced by one shard for four hosts. Followers apply as much as leaders. |

## Results

Whole nodes ran in one process, in simulated time, with 10 ms for each message, zones of 16 hosts and a split size of 600 rows. They got 1,600 files a second for 40 s, and then steady reads. That shows the
planners' delays, and no saturation. Each column is one run. *Before* already has the command queue, and *after* lacks only the move past a lagging voter.

| Shards; replicas on the median and the fullest node | 96 hosts, before | After | 144 hosts, before | After |
|---|---|---|---|---|
| 11 s | 13; 0 and 7 | 21; 1 and 2 | 11; 0 and 2 | 20; 1 and 3 |
| 41 s | 71; 4 and 19 | 119; 7 and 10 | 65; 3 and 6 | 110; 6 and 16 |
| 61 s | 150; 9 and 35 | 167; 10 and 13 | 159; 7 and 15 | 156; 8 and 13 |
| Moves and elections from 2 to 4 minutes | 4 and 6 | 0 and 1 | 6 and 7 | 0 and 0 |

The reads of the runs before came in bursts of 16. With those, an intermediate build still moved 66 replicas on 144 hosts in that time, probably because the bursts made shards busy and idle in turn. The
last row therefore shows that moves end, and compares nothing.

On 96 real hosts, the build with the surplus moves ended its fill with 8 to 14 replicas on each node, against 1 to 48. **The fill did not become faster:** 15,400 files a second, on VMs that lost 10% of their time.
They were 14% idle, where they had been 26%, and three hosts still held up half of the batches. That build lacked the fixes of the handover and of the lagging voter, and the early handover.

What stands in the way is the 2.6 ms of CPU for a file in that run: 200,000 files a second would take 520 cores. A batch of 200 caused 2,435 frames, since `--split-rows 20000` soon spreads it over
dozens of index shards. Hot nodes add to those: while most nodes lead nothing, the median queueing is zero, so any index leader with 1 ms of it counts as hot and splits.

## 400 hosts

One run had all the changes above, on 100 VMs that lost 12 to 16% of their time. **Both goals are missed.**

| Phase | Result |
|---|---|
| The first minute of a fill, with the default split size | About 20,000 files a second from 5 to 25 s, and 55,000 from 30 s on. It ended with 85 namespace shards, 118 index shards and at most 9 replicas on a node. The machines were 39% idle on average, and a file cost 2.4 ms. |
| The next minute, with `--split-rows 20000` | 52,000 files a second at 3.4 ms each, on machines that were 14% idle. No host held up more than 9% of the batches. |
| The design peak, about 3 minutes after the fill and 1 after a restart | No move. 141 elections in 60 s, nearly all handovers. No host held up more than 3% of the slow requests. |

Thirteen nodes became [slow](slow-hosts.md) in that minute, and 14 recovered. At four leaders for each node, that explains three quarters of the elections. Many of those verdicts blamed the network, which had no growing delay before
a recovery, as the processor had. [All verdicts now have it](slow-hosts.md#relapses). Why the first 25 s of the fill were slow was not examined.
