# The restore of a tag missed a manifest that was deleted meanwhile

- **Found by:** A model's review of the trash, and then a test in process.
- **Symptom:** `trash restore` of a tag got 404 although the tag and its manifest were in the trash.
- **Cause:** The restore listed the trash and then read the manifest, twice. A delete before either read looked like an absence.
- **Fix:** It looks again in both cases.
- **Cost:** Two more reads before a true 404.
- **Test:** `TestRestoreOfATagFindsAManifestThatIsDeletedMeanwhile`
