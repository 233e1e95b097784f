# A slow watermark kept orphans that it had already passed

**Found by** a model's reading, after an overloaded cluster of 700 shards had reported `cleanup_failing` for over 200 s. That run was not repeated.

**Cause.** A node waited 5 s for the watermark to pass the newest unlisted blob of a batch, and after a timeout kept the whole batch.

**Fix.** After the timeout, it continues with the blobs below the watermark that it knows.

**Test.** `TestBlobAboveAStalledWatermarkDelaysNoOlderOne`.
