# An append hid the truncation of a segment

**Found by** a model's independent test of the blob store.

**Symptom.** After the active segment was truncated, the next append extended it with a hole. The lost records counted as present, `fsck`
passed, and duplicates were acknowledged on one copy.

**Cause.** The check before an append looked only at whether the file exists. Extents already compared their length.

**Fix.** A segment that is shorter than its records is closed, and the append starts a new one. The check uses the same `stat`, so it costs nothing.

**Test.** `TestAppendDoesNotExtendATruncatedSegment`.
