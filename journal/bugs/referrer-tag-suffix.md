# Retention deleted the SBOM tags of a kept image

**Found by:** a model's independent test of the policies.

**Symptom:** Tags such as `sha256-HEX.spdx.json` expired, and counted toward `--keep-last`.

**Cause:** The pattern accepted only lower-case letters in the suffix.

**Fix:** It accepts any suffix.

**Cost:** None.

**Tests:** `TestReferrerTagMayHaveAnySuffix`
