# A restore from the trash made retention delete other images

**Found by:** models' independent tests of the policies and of the connectors.

**Symptom:** The image that lost its tag to a restore expired at once. Restored tags also ranked as the newest for `--keep-last`.

**Cause:** The restore wrote its tag itself, with the current time.

**Fix:** It shares the code of a push, which renews the displaced image. Restored tags and manifests keep their modification
times, and start a new age.

**Cost:** None.

**Tests:** `TestTagRestoreRestartsTheAgeOfTheDisplacedImage`, `TestTagFromTheTrashDisplacesNoNewerTag`; for backups,
`TestRestoredImagesDisplaceNoNewerOnes`
