# Retention deleted tags on stale evidence

**Found by:** models' independent tests of the policies and of the connectors.

**Symptom:** Under `--since-read`, a tag was deleted just after its pull. Tests written for the fix showed the same for the
referrers of an image that returned during a pass, and for a tag that became one of the newest N.

**Cause:** A tag's delete was conditional on the tag's own link, but the evidence was on other links.

**Fix:** A pull by tag is also recorded on the tag. A pass reads the tag's manifest and a referrer's subject again before each
delete, and the newest N before each batch.

**Cost:** One or two reads for each delete, and N for each batch. Those reads are not atomic with the delete; a pull by digest
between the two is ordered after it.

**Tests:** `TestPullDuringRetentionKeepsTag`, `TestImageThatReturnsDuringAPassKeepsItsReferrers`,
`TestDeleteOfTheNewestTagDuringAPassKeepsTheNext`
