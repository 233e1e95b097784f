# A repair's copy dropped intact surplus replicas and kept a corrupt one

**Found by** a model that read the repair after the fix for corrupt duplicates.

**Symptom.** An entry listed a silently corrupt replica and a later, intact upload, and also needed a copy. The repair unlisted the upload and kept
the corrupt replica.

**Cause.** Only a plain trim had the remaining blobs hashed. A step that added a blob trimmed in the same command.

**Fix.** Such a step now only lists its blobs if it would unlist more than it adds and keep old ones. The trim that follows hashes them. A plain move or
replacement still hashes nothing, since it exchanges one blob for a verified one.

**Cost.** One more command, and one reading of the remaining blobs. That also applies when two of three replicas are replaced.

**Test.** `TestCopyKeepsNoCorruptReplicaInPlaceOfASurplusOne`.
