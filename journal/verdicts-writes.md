# Verdicts on suspicions about writes

All are a model's. Those without a test come from reading the code.

| Suspicion | Verdict |
|---|---|
| Clocks that once ran ahead block keyed writes | Real, and [fixed](bugs/clocks-ahead-blocked-keyed-writes.md). A wrong majority still expires files early, which no promise excludes. |
| Trash and keyed results cause no split | Real, and [fixed](bugs/trash-causes-no-split.md). |
| A repeated S3 abort gets 404 | Fixed for the attempts of one SDK call (`TestRepeatedInvocationGetsTheFirstAnswer`). A new call gets `NoSuchUpload`, since the upload is gone. |
| Keyed 412s of saves fill a low reserve | Refuted: the reserve refuses a save before its condition is checked. Failed deletes [did](bugs/refusals-under-a-low-reserve.md). |
| A duplicate counts the copy of a node that was declared lost | The link names its confirmers, and its leader withholds the acknowledgement if one was removed (`checkConfirmers`). Not reproduced. |
| Admission omits socket buffers | True, and unchanged. The 956 MiB were about 190 KiB of kernel memory for each of 5,000 stalled uploads, so `--max-connections` and `tcp_mem` bound them. A fixed `SO_RCVBUF` would end the kernel's tuning, and cap every distant upload. |
| Over 1% of deletes failed beside a nearly full SSD | Still unexplained, and not rerun: those runs kept no error. A delete passes no check of space. It fails if its shard has no quorum in time, which fits both their lack of CPU and [a reserve that duplicates had filled](bugs/duplicates-used-the-reserve.md). |
| Repeats across the upgrade from e20d869 differ | True in details that format 3 did not record: `deduplicated` is false, and a copy reports the attributes of the repeat. The status, hash and size are the first attempt's. A move's unfinished delete gets 424, which keeps the source. |
| A repeated keyed copy gets its recorded 404 although the source now exists | The checker that reports this is wrong. The manual of e20d869 says that a repeat gets the first result "even if the source of a copy has changed since", so the read dates from the first attempt. |
| `du` counts no directory markers | The checker expects the behavior of e20d869, which another independent test [reported as a bug](bugs/marker-counts.md). That manual promises "files and logical bytes"; markers have no bytes, and `put -r` never counted them. The changelog has the step. |
