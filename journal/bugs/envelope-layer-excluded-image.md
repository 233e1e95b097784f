# An attestation layer excluded its image from `--keep-last`

**Found by:** a model's test of [an earlier fix](keep-last-ranks-other-manifests.md), which caused it. No release had it.

**Symptom:** `--untagged --keep-last 3` deleted all earlier versions of an artifact that had a DSSE envelope beside its binary.

**Cause:** One layer with a signature's media type made a manifest a referrer. An ordinary tag only removed the mark, so retention
could not tell such a manifest from one without a history, and classified it by its layers again.

**Fix:** An ordinary tag records that the manifest is an image, and that record overrides the layers. Without a record, only a
manifest whose layers are all cosign signatures is excluded.

**Cost:** One more metadata entry in the link of each manifest that has had a tag.

**Tests:** `TestArtifactWithAnEnvelopeIsRanked`, `TestLastTagOverridesTheLayerTypes`
