# Quotas miscounted overwrites

**Found by:** models' independent tests of policies and of the S3 API.

**Symptoms:** An overwrite that raced with a delete of its path let one node exceed a quota. Above a lowered quota, a multipart
overwrite that added no bytes was refused. Concurrent saves of one path were charged twice.

**Cause:** The guard subtracted the replaced file's size, but the link did not depend on that file. A part's credit also had to
cover the prefix's whole excess.

**Fix:** The link requires a file of the subtracted size, and reserves again after a conflict. Parts count the usage only up to
the quota. A save ignores the reservations with its own path and size.

**Cost:** Near a quota, one more read of the path for each poll.

**Tests:** `service/quota/overwrite_test.go`.

**Rejected:** Reserving the full size of every overwrite: steady overwrites at a full quota would then block small saves that fit.
