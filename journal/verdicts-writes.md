# Verdicts on suspicions about writes

All are a model's. Those without a test come from reading the code.

| Suspicion | Verdict |
|---|---|
| Clocks that once ran ahead block keyed writes | Real, and [fixed](bugs/clocks-ahead-blocked-keyed-writes.md). A wrong majority still expires files early, which no promise excludes. |
| Trash and keyed results cause no split | Real, and [fixed](bugs/trash-causes-no-split.md). |
| A repeated S3 abort gets 404 | Fixed for the attempts of one SDK call (`TestRepeatedInvocationGetsTheFirstAnswer`). A new call gets `NoSuchUpload`, since the upload is gone. |
| Keyed 412s of saves fill a low reserve | Refuted: the reserve refuses a save before its condition is checked. Failed deletes [did](bugs/refusals-under-a-low-reserve.md). |
| A duplicate counts the copy of a node that was declared lost | The link names its confirmers, and its leader withholds the acknowledgement if one was removed (`checkConfirmers`). Not reproduced. |
| Admission omits socket buffers | True, but bounded, and unchanged. With 3,000 stalled uploads, `ss -m` showed at most 127 KiB in a socket and 325 MiB in all. That was gone within 25 s, since a queued request gets 429 after 10 s. `--max-connections` bounds the sum, to 2 GiB by default. Charging it to the queue would refuse all but 1,800 of 5,000 simultaneous uploads at once. A node under a memory cap was not tested. |
| Over 1% of deletes failed beside a nearly full SSD | Not reproduced: all 4,490 deletes succeeded on three nodes that were full to their reserve, beside 11,857 refused saves. For 2,203 of those deletes, each node was paused half of the time. The likely cause is the load generator. It fails a delete itself when it has no file left (`errNothingToDelete`). It had 1,400 in reserve, and returns a saved file only after 10 s and the end of its reads. At 60 deletes a second, one read of 13 s exhausts that, and two of those builds had a p99 above 20 s. The runs kept no error to confirm it. |
| Repeats across the upgrade from e20d869 differ | True in details that format 3 did not record: `deduplicated` is false, and a copy reports the attributes of the repeat. The status, hash and size are the first attempt's. A move's unfinished delete gets 424, which keeps the source. |
| A repeated keyed copy gets its recorded 404 although the source now exists | The checker that reports this is wrong. The manual of e20d869 says that a repeat gets the first result "even if the source of a copy has changed since", so the read dates from the first attempt. |
| `du` counts no directory markers | The checker expects the behavior of e20d869, which another independent test [reported as a bug](bugs/marker-counts.md). That manual promises "files and logical bytes"; markers have no bytes, and `put -r` never counted them. The changelog has the step. |
| A `put -r` of 3.7 MiB [failed after a minute](client-failover.md), with 43 MiB on disk | Not reproduced: 8 of 8 such trees were saved in 5 to 14 s while each of three nodes was paused 85% of the time. All eight together took 21 MiB. Slowness and surplus blobs are the symptoms of duplicates that each sealed their own, which [is fixed](../docs/internals/architecture.md#claims). |
| The history checker saw a quota exceeded by 0.3% | Within the promise. Its clients use all nodes, and it warns of any excess. That record is gone, but a new run showed 1.4%, or 4,278 bytes. Just before an outage of the shard, three nodes had accepted saves within 0.14 s, one of them of 57,386 bytes. |
| A repeated `rclone copy` into an immutable prefix gets 409 | Within the promise. Unchanged files succeeded with rclone, also with `--ignore-times`. After a `touch`, or over a tree of `put -r`, rclone sets `x-amz-meta-mtime` by a copy of the object onto itself. That changes metadata, and a 200 would acknowledge a value that no read returns. `--checksum` skips that copy. |
| `s3cmd del -r` exits with 0 and keeps a key that has a line feed | A bug of s3cmd 2.4.0. The listing has the whole key, but the pattern of its `S3UriS3` ends at a line feed. It therefore asks to delete the key's first line, which a server cannot tell from a request for that other key. |
| `put -r` beyond a quota reports "outcome unknown: quota exceeded" while a shard is down | True, though cautious. After an attempt that may have applied, the client marks every refusal but a failed condition or an absent path. It cannot tell whether a 507 is the result of all attempts. |

## Tests that had never failed

| Test | Fails with this mutation |
|---|---|
| `TestCommandsChangeOnlyTheirTargets`, "a directory stays private unless all its files were saved in it" | `restoreDefaultMode` ignores `hasOtherEntry`; or `parseModeFlags` ignores the checksum |
| The same, "the root of a repeated save is no conflict" | `FindConflict` compares `file-parents` |
| `TestShardWithALargeTrashSplits`, with its listing | `queryTrashPage` stops after the first shard; or the trash is no retained table |
