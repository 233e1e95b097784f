# A skipped push left a layer lost

**Found by:** models' independent tests of the documented caveats and of the operator's tools.

**Symptom:** `crane push` succeeded while a layer was lost. A restore could not heal a layer whose hosts were dead but not
removed.

**Cause:** crane stops after a `HEAD` of the manifest, which checked only the manifest's own bytes. The `HEAD` of a blob read no
bytes, and took silent hosts for a present blob.

**Fix:** A writer's `HEAD` of a manifest checks all its blobs and children, and their hosts hash them. It answers
404 for a loss, and 503 while no host answers. A writer's `HEAD` of a blob misses unless a host has verified it. A repeated `PUT`
saves the manifest's bytes.

**Cost:** Those `HEAD`s read the content on its hosts, also when a pull with a writer's token sends them. They fail for a whole
index if one platform is damaged. A limit of 5 s on the hashing was [another bug](unfinished-verification-confirmed-content.md).

**Tests:** `TestWriterHeadMissesAnIndexWithLostContent`, `TestWriterHeadConfirmsNoUnreadableLayer`

**Notes:** A 404 for a manifest with silent hosts would let crane heal that case too. It was rejected, because a partition would
then make existing tags look deleted.
