# A multipart completion had two outcomes, or lost its parts

**Found by:** a model's independent test of the S3 API. A checker of request histories found the false 412.

**Symptoms:** An outage of the object's shard for a minute deleted the parts of a completion that was retried all the time. After
a node died in a completion, an abort got `NoSuchUpload` without an object. An attempt that a quota refused reopened a completed
upload, and a late part ended its repeats. One of two attempts under an immutable prefix got 412. A completion over an identical
immutable object returned an ETag that the object lacked.

**Cause:** A committed marker did not say whether the object was linked. The code guessed that from the presence of data files,
and answered from the marker. The false 412 was the lost race to reopen the marker.

**Fix:** The result that the object's shard records under the commit's key decides the commit, and any node can force it by
recording a refusal (`api/s3/commit.go`). The marker has a third state, completed, with the ETag of the real link. The key derives
from the invocation ID, so a delayed attempt finds its call's refusal.

**Cost:** One more log write for each completion. Its result, with the object's attributes, stays for up to 7 days instead of an
hour. An abort now also wins between the commit and the link, so `TestExactlyOneOfAbortAndCompletionSucceeds` changed sides there
and gained a case after the link.

**Tests:** `api/s3/outcome_test.go`.

**Rejected:** A sweep that finishes interrupted completions could overwrite later writes. Renewing the marker at each retry fails
when the marker's shard is down too.

**Failed attempt:** The first version listed every committed upload. `TestFaults/coordinator` then found one whose object was linked, and
whose abort got `NoSuchUpload`. The listing now asks for the result of each commit.
