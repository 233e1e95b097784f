# Two regressions of the work on idle and per-message cost

## An omitted append was a probe

A leader omits an empty append whose only news is the commit index. Raft sends the same message for
another purpose: when its window of 512 appends is full and all were lost, the follower's rejection of
an empty append is what restarts replication. The first rule sent it only if the commit index was
unchanged, which under continuous load it never is. In `TestFollowerCatchesUpUnderContinuousLoad` a
follower stayed at index 7 while the leader passed 1,031. The fault tests had passed: the follower
recovers as soon as the load pauses or the log is truncated.

Sending the append after every heartbeat response would also work, but read rounds make those responses
frequent. The leader instead allows one such append for each tick on which the follower is behind.

## Detection time grew with the depth of the heartbeat tree

`TestOnlyThePausedNodeOfATreeIsSuspected` failed in 2 of 8 runs, depending on where the random node IDs
put the leader. A relay interrupted its long poll for a new descendant but not for a removed one, so
each level added up to 1.5 s. Simulated time from a pause until the node is suspect, with 16 nodes and
a fanout of 2:

| Parent of the paused node | Before | Interrupting for removals too |
|---|---|---|
| The leader | 4 to 5.5 s | 4 to 5.5 s |
| A child of the leader | 7 to 9 s | 7.5 to 9 s |
| A deeper relay | 8.5 to 10.5 s | 7 to 9 s |

The rest is the relay's own timeout, after which the leader's starts. It is kept, because the
descendants of a failed relay need that time to bypass it.
