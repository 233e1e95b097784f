# ListMultipartUploads showed the directories of completed uploads

**Found by** a model's independent test of the clients.

**Symptom.** With the delimiter `/`, a directory stayed in the listing for an hour after its last upload had completed.

**Cause.** The markers of completed uploads were omitted, but not the common prefixes that only they formed.

**Fix.** Each common prefix is listed until an unfinished upload is found. That costs at least one query for each.

**Test.** `TestUploadListingOmitsDirectoriesOfCompletedUploads`.
