# Verdicts on suspicions about the registry and the clients

| Suspicion | Verdict |
|---|---|
| Superseded `.sig` manifests displace images | Real, and [fixed](bugs/keep-last-ranks-other-manifests.md), also [for earlier releases](bugs/unmarked-referrers-displace-images.md). |
| A tag's refused restore leaves its manifest | Real, and [fixed](bugs/refused-image-restore.md). |
| The sweep deletes the chunk of a one-request SHA-512 upload | Real, and [fixed](bugs/single-request-upload-swept.md). |
| Blob deletes have no audit line | Real, and [fixed](bugs/blob-delete-not-logged.md). |
| An unavailable shard fails the later requests of `ApplyBatch` | Real, and [fixed](bugs/apply-batch-failures.md). |
| `cp -r` keeps stale markers | Real, and [fixed](bugs/get-tree-existing-entries.md). |
| A `HEAD` just before a short rule protects no layer | Real, and [fixed](bugs/head-before-a-rule-kept-no-layer.md). |
| A trashed index loses its children after `protect rm` | Real, and [fixed](bugs/retention-deleted-what-the-trash-needed.md) for retention. A client's own delete is final. |
| A killed push's pins count in the quota | Real, and [fixed](bugs/killed-push-held-its-quota.md) for its repetition. |
| A `put -r` [failed after a minute](client-failover.md) at a load average of 65 | Not reproduced, and its error was not recorded. The client of that run repeated whole batches, and took their bytes for no progress. [Both](bugs/client-progress.md) have changed since. |
