# Merging shards through the log

## Problem

CI paths have increasing build numbers and retention deletes the old ones, so the namespace leaves a
trail of empty shards. Each costs heartbeats, a directory row and a hop in listings.

## Options

Only the third was built; the others failed on paper.

1. **Align the replicas of both shards, then subsume in place.** Works for any size, but needs
   snapshots to align, every replica of the right shard to be up, and an abort path.
2. **Copy the rows through the left shard's log, conditional on its generation.** After a timeout, a
   changed generation cannot tell "already absorbed" from "never will be", and the right shard must
   thaw in one case and not in the other.
3. **The same, with a freeze that is never undone.** Every shard stores the ID of its right neighbor.
   The absorb command applies if that ID matches, and is otherwise a repeat. Whichever shard is on the
   left by then takes the rows.

We chose 3. It merges only shards of at most 2 MiB, which is the case that occurs.

## A case we missed at first

A replica of the left shard can lag so far that its node already holds, by snapshot, a shard that was
split off *after* the merge. Applying the merge would overwrite newer rows. That replica now stops
applying and asks for a snapshot (`TestLateMergeKeepsRowsOfNewerShard`). Ten seeds of random splits
and merges with a partitioned follower did not reach this branch, so it has a scripted test.

## Related: snapshots outside Raft

A snapshot stops the replica, ingests one table file and starts a new replica on the result. There is
no uninitialized replica and no second restore path. Raft learns the outcome from the applied index
in the follower's next heartbeat response.
