# `rm --dry-run` counted as a read

- **Found by:** A model's review of the CLI.
- **Symptom:** The file stayed for another age under `--since-read`.
- **Cause:** The preview sent an ordinary `HEAD`.
- **Fix:** It sends `X-Keep-Last-Read`. Test: `TestDryRunOfARemovalIsNoRead`.
