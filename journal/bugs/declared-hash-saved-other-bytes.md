# The Go client saved other bytes for an outdated declared hash

- **Found by:** A model's independent test of the clients.
- **Symptom:** Above 128 KiB, `Put` and `PutBytes` with the `SHA256` of other stored content of the same size succeeded, and saved that content.
- **Cause:** The client left the comparison to the server, which sees no bytes of a save by hash.
- **Fix:** `Put` hashes its input before it saves by hash. A batch sends such a write whole, and the server refuses it.
- **Cost:** One pass over the input. `TrustsSHA256` omits it. Restores and the benchmark set that, since the hash is what they want saved.
- **Test:** `TestDeclaredHashOfOtherStoredContentIsRefused`.
