# What counts as logical bytes

## Problem

Every link counted. A pushed layer has a lease and a pin, so it counted twice for a day, and showed as
saved space. Upload chunks, multipart parts and their concatenations counted beside the final file.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Count no hidden link | Images would count as nothing. |
| Skip hidden, expiring links when a command is applied | A replica that replays an old log entry would differ from one that applied it before the upgrade, and deleting an old link would never subtract it. |
| A second counter | Old links were never added to it, so they would need a flag too. |
| **A flag in the link, set by the sender for hidden, expiring links** | Chosen |

Old entries and links lack the flag, and keep their effect. They would expire within 7 days, but each
new leader marks them through the log, at the cost of one scan of its shard's hidden links.

The intent of a manifest push or delete must not expire, so the manifest's own bytes, at most 4 MiB,
count twice until that intent is resolved.
