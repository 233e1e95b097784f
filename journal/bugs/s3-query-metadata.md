# A presigned URL could store metadata that is no valid header

**Found by:** a model's review of the restore of backups.

**Symptoms:** A value with a newline was stored, although no restore can send it. A name with a space was silently dropped.

**Cause:** Query parameters become headers without the HTTP parser's checks.

**Fix:** Both get `InvalidArgument`.

**Tests:** `TestMetadataInQueryMustBeAValidHeader`.
