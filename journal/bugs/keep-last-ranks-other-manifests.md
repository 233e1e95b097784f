# `--untagged --keep-last` ranked manifests that are not images

**Found by:** models' independent tests of the policies and of the connectors. Superseded signatures were suspected in a model's
review, and reproduced by a test.

**Symptom:** The rule deleted all the images that it had to keep.

**Cause:** Every manifest without a tag, a parent and a stored subject was ranked. That included the referrers of deleted images,
signatures that had lost their tag, and the children of a push whose index had not arrived.

**Fix:** A manifest with a `subject` is never ranked. Nor is one that last gained or lost a `sha256-HEX` tag;
its link has a mark. A new manifest is not ranked for 24 hours or the age, whichever is less.

**Cost:** Older images stay for that much longer. Manifests without a mark are [classified by their content](unmarked-referrers-displace-images.md).

**Tests:** `TestOnlyImagesDisplaceTheNewestUntaggedImage`, `TestPushInProgressDisplacesNoUntaggedImage`,
`TestRetentionMatchesModel`
