# A hash mismatch from Put was no longer a `*client.Error`

- **Found by:** A model's review of the fix that made the client verify a declared hash.
- **Symptom:** Above 128 KiB, a program that read the error's `Code` or `Status` no longer recognized the mismatch.
- **Cause:** The client now found it before the server, and returned only `ErrHashMismatch`.
- **Fix:** It returns the `*client.Error` that the server would, without a request ID.
- **Test:** `TestDeclaredHashOfOtherStoredContentIsRefused`.
