# Immutability, the trash and the last read

A token without `delete` could empty a release by overwriting it, and `rm -r` was final. These choices were made by
reasoning; only the chosen designs were built.

## Who knows the protection

| Option | Verdict |
|---|---|
| The coordinator's copy of control | A node that is cut off from control, or a delayed request, deletes a file after `protect` has returned. |
| A read of control before each delete | Deletes and overwrites would stop without control, and a delayed one still passes. |
| The command carries a policy version, and the shard a minimum | A stale node cannot delete until control returns, and the refusal must not be recorded as the command's result. |
| **The shard's log holds the protections** | One row read for each delete or overwrite, and none for a new path. |

A merge kept the left shard's setting. That would have dropped a protection that was installed only on the right, so
the namespace keeps the higher version.

## Where trashed links go

A hidden path for each would put the trash in another shard than its file. A delete would then be two commands, and
need a new ref. A second table with the same key makes the move atomic, and invisible to the index. The price is that
each audit must read both tables, links first. Mutations that omit the trash from the audit and from forced recovery
fail at seeds 2 and 59. Trashed links do not count toward a split.

Moving a link back would skip the confirmation of two hosts, and an audit could miss it in both tables. A restore is
therefore a save.

Versions were first ordered by their deletion times, which tie within a millisecond and go back with a clock. Taking the
highest number among a path's trashed rows would make n overwrites cost n² reads, so each such path has a counter row.

## The same bytes with other attributes

Under an immutable prefix this save first succeeded and changed nothing, so `put -r` lost a changed executable bit
silently. A check in the command would leave the same wrong answer to S3 clients, so the shard refuses the save. ETags
and checksums are exempt, because they differ between two uploads of one file.

## Recording reads

Batches alone lose a race: a cache hit just before the expiry is answered, and retention deletes the file before the
batch arrives. A write for every read would cost as much as a save. Reads in the first half of a file's life are
batched, and later ones wait for their record, on which the delete is conditional.

Two defaults would have deleted data. Rules of format 1 were documented not to cover images, so they are read as
`--files-only`. A new since-read rule has no record of earlier reads, so it counts every file as just read.
