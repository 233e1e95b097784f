# Wrong figures and stale states on the status page

**Found by** a model's independent test of the page in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| With a trash, "Saved by deduplication" was too low. | The distinct bytes included the trash, and the logical bytes did not. | `status` measures the trash, and adds it to the logical side. |
| After `protect rm`, the remaining trash counted as deleted. A test of the operator's tools found this one. | `status` measured the trash only while a policy had one. | It does so if the cluster has ever had a policy. |
| "Most shared" linked to trashed paths. | A trashed version keeps its ref and its path. | The path is shown only if it still has the content. |
| Usage omitted the trash. | | It has a column. |
| 29 of 100 was 28%. | The floor of a floating-point product | The rounding error is added first. |
| Three views kept an outage's error. | They loaded once. | They repeat the load. |
| A frozen node was "Healthy" for 32 s. | The health changed only when the request timed out. | It is unknown after 4 s. |

**Cost.** If the cluster has ever had a policy, `status` asks every namespace shard for its usage, for up to 2 s. That wakes no idle shard.

**Tests.** `TestFiguresAccountForTheTrash`, `TestStatusCountsATrashWhosePolicyWasRemoved`, and three tests of `make test-browser`.
