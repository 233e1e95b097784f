# Untagged images from an old backup were ranked wrongly

- **Found by:** A model's independent test of the fixes to restores.
- **Symptom:** After the restore of a backup from disk format 3, `--untagged --keep-last` deleted the newest images.
- **Cause:** Such a backup has no times of manifests. They all got one time, before every stored image.
- **Fix:** They get the latest time that they can have had, the end of the backup. Having
  [no mark](unmarked-referrers-displace-images.md), they displace nothing, and stay until N images are strictly newer.
- **Cost:** All untagged images of such a backup stay until then.
- **Test:** `TestOldBackupRestoresNoUntaggedImageAsOlderThanItWas`.
