# A restore trimmed the metadata of a large file

- **Found by:** A model's independent test of the operator's tools.
- **Symptom:** A file above 1 MiB returned without the spaces around a metadata value, and a repeated restore reported a difference.
- **Cause:** The value travelled as an HTTP header, which is trimmed.
- **Fix:** Such a value travels in `X-Restore-Headers`.
- **Test:** `TestRestoreKeepsWhitespaceAroundAMetadataValue`
