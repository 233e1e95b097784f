# Multipart uploads got `NoSuchUpload` after a backward clock jump (open)

**Found by** the soak, with `-soak-faults 180 -soak-clusters 6 -seed 104`, in one run on a busy machine.

**Symptom.** On the clusters of seeds 106 and 109, three acknowledged S3 uploads each got `NoSuchUpload` during the fault "clock jump backward". The abort of the
listed uploads at the end got it too. The histories of their paths were linearizable.

**Cause.** Not established. The dating of uploads and commands has changed since e20d869, so it may be a regression.

**Attempts.** None.

**Test.** Only that soak.
