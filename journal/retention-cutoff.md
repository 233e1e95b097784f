# One cutoff for `--keep-last`, and restores that pause retention

## Problem

`--keep-last N` kept the N newest items by a rank. That is a competition: whatever raises one item deletes another. A restore merges two
histories that have no common order, so no rank is right. Keeping the cluster's rank lost the backup's newest file, and raising it lost the
cluster's ([the attempts](bugs/restore-keeps-rank-of-identical-tag.md)). After four attempts a link had five times and a tag three more, one
tag took up to three pushes to restore, and two known issues still deleted data. The client also compared rules, to decide which were safe to
restore, and set a rule of 100 years where it could not tell.

## Decision

An expired item stays until N others were created after its last write or restore. The shard sets both times, and a restore sets no creation.
Every uncertainty then has a safe side: drop the creation, or raise the last write. [Policies](../docs/internals/policies.md#the-cutoff) has the
mechanism. The rule is `core.Policy.IsDeletable`, and files, directories, tags and images all use it.

A restore compares no rules. It pauses those that overlap it, and adds its own paused.

The cost is space. The bound of 2N items is gone, a forgotten pause deletes nothing, and a prefix without new items keeps everything.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| A restore over an existing link | Drops its creation | Keeping it is safe for a file. But an image that loses its tag to a restore would then newly count as untagged, and displace another. |
| A directory with a restored file | Has no creation | Ignoring that file lets one added report make an old build the newest. |
| The age of a directory | Starts at its last write | An age for each file deletes a build and leaves its late report. Reads still count for each file, because the blocks have no bound for them and a directory would be scanned for each page. |
| "No creation" in a row | `Created` = 1 ms after 1970 | A new flag could not be written at version 4. A restored file [gets that time only at version 5](bugs/rollback-deleted-a-restored-file.md). |
| A renewed tag | A flag says that its creation holds | Without it, a renewal reads as a restore. CI jobs pull with tokens that can write, so no tag in use would ever count. |
| `retention set` on a paused rule | Keeps the pause | A tool that applies its rules hourly would resume them during a restore. |
| `retention resume PREFIX` | Takes the rules under the prefix | Taking the enclosing ones too, as a pause does, would delete data elsewhere. |
| A paused rule in `status` | A line of the summary | A problem would make the cluster unhealthy, and stop each script that waits for health after a restore or during an upgrade. |
| Renewing an identical file | A copy onto itself | A new command would need version 5. A save by hash would drop the S3 headers that only an admin can write. |

## While version 4 is active

Old nodes may lead shards, and neither report a row's creation nor honor a pause. The rule is therefore:

- An upgraded node applies no rule with `--keep-last`, and refuses the old nodes' queries for ranks. Rules with only an age run as before.
- A pause gets the gate's error. A restore that a rule overlaps thus fails before it writes anything.
- Commands of version 4 apply with their old effect.

Computing the cutoff from listings would have worked at both versions, but each leader would read the whole prefix every 5 s of a scan. The old
queries cannot serve either: they report a backup's times as creations.

An old node still applies the old rule to a prefix whose shards it leads. A new node therefore gives a restored file the first write that an
old node would.

A row of format 4 has no creation if it has a time of restore, a rank from the trash or an estimate. Two cases cannot be recognized. A file that
was restored and then overwritten has its backup's creation, and one that was restored with a future time has that of the restore. Both are still
lower bounds of the path's creation in this cluster.
