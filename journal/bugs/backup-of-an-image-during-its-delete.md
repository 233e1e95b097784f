# A backup held an incomplete image that was deleted during the run

- **Found by:** A model's review of backups. Reproduced in process.
- **Symptom:** An image was recorded without a layer with `urls` that its repository had stored. An index that was deleted
  and pushed again twice was recorded with a child that counted as absent.
- **Cause:** Both references may be absent legitimately. The first was never checked against a delete of the image, and
  the check of the second passed after a new push.
- **Fix:** A manifest must outlive the lookup of an absent layer too. A child that the run has listed was not absent, so
  its index counts as deleted.
- **Cost:** Two more reads of each manifest with a foreign layer that was not pushed.
- **Tests:** `TestImageThatIsDeletedBeforeItsForeignLayerIsReadIsAbsent`, `TestIndexThatIsDeletedAndPushedAgainHasNoAbsentChild`.
