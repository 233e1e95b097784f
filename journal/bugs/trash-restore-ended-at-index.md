# An index without its child ended `trash restore -r`

- **Found by:** A model's independent test of the fixes to images.
- **Symptom:** After a trashed index whose child was purged, none of 100 other images was restored.
- **Cause:** The command's list of the errors of one entry lacked status 400.
- **Fix:** It uses the classification of `backup restore`, `backup.IsRefusal`.
- **Cost:** On a full cluster, it reports each entry instead of ending at the first.
- **Test:** `TestTrashRestoreContinuesAfterAnIndexWithoutItsChild`.
