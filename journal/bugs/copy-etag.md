# The ETag of a copy or a restore depended on other tenants

**Found by** two models' independent tests, of policies and of S3 clients.

**Symptom.** A copy had another ETag than its source, depending on the node. That told a token without `link` whether a small
content was stored elsewhere.

**Cause.** The new link took its MD5 from the shared index entry.

**Fix.** `volume.NewRelink` gives it the MD5 of the source link, or none.

**Cost.** None.

**Test.** `TestCopyHasTheMD5OfItsSource`.
