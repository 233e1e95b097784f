# A remounted disk, or the replacement of a hung one, was ignored

**Found by** a model's independent test of content storage.

**Symptom.** After its third failure, a disk stayed offline although it was mounted anew. A new disk in the directory of a hung one was
never used.

**Cause.** An unmount was noticed only if a poll, every 6 s, fell into it. No poll ran until all requests of the old disk had completed.

**Fix.** An inotify watch reports any unmount. While requests hang, each change of the mount table causes another inspection, which admits
every disk but the hung one. Polling the directory was rejected, because each poll may block another thread.

**Test.** `TestRemountBetweenTwoInspectionsResetsTheFailureCount` and `TestOnlyAnotherDiskIsAttachedWhileRequestsHang`.
