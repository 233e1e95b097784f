# Files that were restored after `recover resume` were reclaimed again

**Found by** a model's independent test of the operator's commands.

**Symptom.** After an index range was abandoned and reclamation resumed, `backup restore` made every file readable. `--reclaim-delay` later,
those of that range answered 500 again.

**Cause.** `resume` could not give a link its ref where the content had no entry. The restore then stored the bytes, found the path equal, and wrote no link.

**Fix.** `resume` creates an entry without blobs for such a link. It is then lost content like any other: `status` and `fsck` report it, and any save of
its bytes heals all its paths. The command carries the size, which earlier logs lack, so they replay with their old effect.

**Test.** `TestContentSavedAfterResumeStaysForDanglingLinks`.
