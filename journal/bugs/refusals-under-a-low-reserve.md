# A low reserve gave 503 for 507, refused restores, and was filled by failed deletes

**Found by** a model's reading of [the fix for duplicates](duplicates-used-the-reserve.md), and reproduced only in process.

**Symptoms.** After 8,192 refusals, keyed saves got 503. `trash restore` got 507. Each failed delete added a result to the reserve.

**Causes.** A refusal that was not recorded was never final. A restore counted as a new link. Only saves had a limit.

**Fix.** A restore may use the reserve, since its links replace rows of the trash. Each node counts its unexpired refusals, with separate
budgets for saves and deletes. Beyond them it writes no row, and returns the result of an earlier attempt if there is one. Otherwise:

| Write | Answer |
|---|---|
| A keyed save, or the delete of a move whose copy got this answer | 507 with the code `no_space_unrecorded`, which fails only that attempt. The Go client reports it at once, and as an unknown outcome if another attempt is unanswered. |
| One that `amz-sdk-request` marks as a retry | 503 |
| A delete that a query shows would succeed | It applies. |
| Another delete, without a key or marked as a first attempt | Its error |
| Any other delete | 503, because clients take its 404 or 412 as final, and an earlier attempt could delete a later file |

**First attempt.** An unrecorded refusal had the code `no_space`, and the delete of its move got 424. Both are final answers, yet a repeat could
succeed after space had returned. A finite disk cannot remember an unlimited number of keys, so the answer had to change. An S3 client has no
such code: it gets 507 only for its first attempt, or if it does not number its attempts.

**Rejected.** A refusal of all keys with the same expiry, or a filter of fixed size, would refuse new saves after space has returned. A 503
makes clients retry a full cluster for a minute, and then report a timeout.

**Regression.** A model's independent test used up the deletes' budget with keys of days. `rm -r` then failed at its first step, the
delete of the absent file with the tree's name. It now skips that delete, and keys of up to 10 minutes have their own budget.

**Cost.** Beyond the budget, one query for each delete. Refusals with keys of 7 days hold the budget for that long.

**Tests.** `TestRecordedRefusalsLeaveTheReserveToDeletes`, `TestFailedDeletesLeaveTheReserveToOtherDeletes`,
`TestTrashIsRestoredUnderALowReserve`, `TestOutcomesOfInterleavedWrites`.

**Open.** The code makes the answer true, but the repeat still does not get the first result. It applies at most once. In e20d869 that was true of every 507.
`TestRefusalBeyondTheBudgetStaysRefused` checks both codes, and is expected to fail at the repeat.
