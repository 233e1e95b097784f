# Layers stayed in the trash without an image

**Found by:** a model's independent test of the policies.

**Symptom:** `du` reported trash bytes while `trash ls` was empty.

**Cause:** The pins of a refused push were trashed like any others, and a restore purged only the manifest.

**Fix:** Deleted pins are purged unless the trash has their manifest. A restore purges all trashed versions of the manifest with
their pins.

**Cost:** A delete outside a trash reads the trash once for each layer.

**Tests:** `TestRefusedPushAddsNothingToTheTrash`, `TestRestoreTakesTheLayersOutOfTheTrash`
