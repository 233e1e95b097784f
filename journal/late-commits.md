# Commits that arrive after a disk is restored

## Problem

A node seals a blob, and its disk is then restored from an older image. The audit after its start finds
every listed blob that the disk lacks. But the `Commit` or `SetReplicas` that lists this blob may still
wait on a paused node. If it applies after the audit, the entry has one real copy and nothing reports it.

The first fix was a second audit after 3 minutes. A command delayed for longer waited for the daily audit.

## Options

| Option | Verdict |
|---|---|
| Request a repair check for every newly listed blob | Exact, but adds a lookup, two probes and a log entry to every new save. Not built. |
| Put an ID of the node's start into each blob ID, and have the index check those of earlier starts | Exact, but needs a row for each node in each shard, which splits must copy. Not built. |
| Fence the index at the current epoch right after the start | Every restart would fence the saves in progress on all nodes. A node whose epoch was ahead before the rollback would still be missed. |
| Wait 18 epochs, fence every index shard at the epoch that the resolver may fence anyway, then audit | Kept. It costs one log entry for each index shard and start. |

After the fence, a delayed command has either applied, and the audit sees it, or is refused however late
it arrives. `TestCommitDelayedPastTheSecondAuditIsFenced` fails without the fence.

One assumption remains, about epochs and not about delays. The rollback also loses the node's own epoch,
so the fence covers the blob only if that epoch was at most about 16 ahead of the cluster's at the
restart. Every message carries the epoch, so a larger lead needs the rest of the cluster to be stopped for
minutes while the node runs and seals. [The other host of the save](bugs/late-commit-left-one-copy.md) covers that case.
