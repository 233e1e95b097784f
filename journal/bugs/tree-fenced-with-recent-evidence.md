# A fenced save of a tree repeated the same evidence

**Found by:** the first `put --tree` of 48,116 files on a cluster that was seconds old.

**Symptoms:** Five requests got 503, "fenced 8 times", for a minute. Nothing was lost.

**Cause:** An audit raises the floors at once, without the watermark's usual lag. A cached entry still looked recent, so each retry sent the same
epoch. The simulation has a lag of one epoch in most seeds, and tolerates any 503.

**Fix:** After a fence, evidence below the current epoch is renewed: that of files, subtrees, holds and links.

**Tests:** `TestFencedCommandsRenewEvidenceThatLooksRecent`.
