# A foreign layer of a second push had no pin

**Found by:** a model's independent test of the connectors.

**Symptom:** A layer with `urls` that only the second push of a manifest brought could be deleted under that manifest, and expired
with its lease.

**Cause:** A repeated push confirmed the content, but wrote none of the paths that the first had omitted.

**Fix:** It now completes the live generation, in the order of a first push. The same holds for an index's item of unknown media
type that has since become a blob or a manifest.

**Cost:** One batch of reads in the repeated push of such a manifest.

**Tests:** `TestRepeatedPushPinsForeignLayer`, `TestManifestDeleteDuringRepeatedPushLeavesNoPath`
