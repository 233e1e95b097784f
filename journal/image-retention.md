# Retention of images

## Problem

Each push to an existing tag kept the old image for ever. Deleting untagged manifests races with a push that tags
one of them: the tag and the manifest are different paths, and the volume compares and swaps only one.

## The race with a push

The first three were rejected without being built.

| Option | Counterexample |
|---|---|
| Rely on the age | A rollback pushes an old manifest again. It exists, so the push writes only the tag. |
| Rewrite the manifest, then write the tag | A push that pauses for the rule's age between the two is acknowledged with a dangling tag. |
| Write the tag, then rewrite the manifest | Safe, but a push that loses the race has already taken the tag from a good image. |
| **Rewrite before and after the tag** | Chosen. The second rewrite gives safety. The first makes a lost race need a pause of the rule's age. |

A delete is conditional on the version of the manifest that retention read before it listed the tags. The cost is one
write for a tagged push, one for a push of a stored manifest, and one for each tag that moves. The rewrite cannot depend
on whether a rule exists, because the node's copy of the rules may be stale.

A push that finds its manifest gone could store it again. But the delete may be a client's, and a push that took effect
both before and after it would not be linearizable. So it answers 503.

## Age

Counted from the push, an image that was `latest` for a year would expire the moment it is replaced, during pulls
and before any rollback. Moving or deleting a tag therefore rewrites the old manifest first.

A rewrite also erases the record of the last read. The first version took a tag's last read from its manifest, so adding
a second tag to an image in daily use would have expired the first. Tags now count the manifest's writes too.

## Layers

Deleting the manifest alone frees nothing for a day, because each upload leaves a lease. Removing all leases older than
the rule would fail slow pushes under a short rule. Retention removes only the leases of the expired image's own blobs that
are older than its manifest. A `HEAD` used to skip the renewal of a recent lease; under a rule shorter than a day it now
always writes one.

## Catalog order

Paths sort `app-2:` before `app:`, but the catalog must be in the order of names. Sorting all names for each page would
be quadratic. A name that a page of paths has skipped must be a prefix of that page's last name, so only those are probed.

## Trial

Four nodes on an 8-core VM, a rule of `1s --untagged`, and one node killed after 20 of 50 s. Each of 40 crane clients pushed
one of three images to its own `latest`, waited up to 3 s and pulled it. All 1,302 pushes were acknowledged and pulled whole,
while retention deleted 535 images.
