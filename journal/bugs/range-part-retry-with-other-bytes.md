# A retried part with other bytes was acknowledged and not saved

A review of [range parts](../multipart-cost.md) found this. It was never released.

A save refuses an idempotency key whose recorded result has another fingerprint. That happens if a file changes between two attempts of an SDK. A range part is an empty link, so all have one fingerprint.
If both attempts became ranges, the second got 200 with the first one's ETag, and the completion joined the first one's bytes.

The result also has the part's MD5, which is now compared. `TestRetryOfAPartFindsItsOtherForm` had sent other bytes only in the other form, and now sends them in both.
