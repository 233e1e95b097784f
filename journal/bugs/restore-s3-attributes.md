# One S3 object made a verified backup unrestorable

- **Found by:** A model's independent test of backups.
- **Symptom:** An empty metadata name, or 7 KiB of ISO 8859-1 metadata, ended every restore with 400. Smaller values
  came back in UTF-8.
- **Cause:** S3 accepts attributes that the native API does not, and a listing converts them to UTF-8.
- **Fix:** A listing names the converted attributes, and the restore sends their original bytes in `X-Restore-Headers`.
  For an old backup it converts back whatever exceeds the limit.
- **Cost:** Smaller values in old backups stay in UTF-8, because nothing tells them from values that were stored so.
- **Tests:** `TestRestoreReproducesAttributesThatOnlyS3Accepts`.
