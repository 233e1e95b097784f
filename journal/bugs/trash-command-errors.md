# `trash` commands stopped early or refused documented arguments

- **Found by:** Models' independent tests of policies, caveats and connectors.
- **Symptom:** A tag whose manifest had left the trash ended every `trash restore -r`. `--within 2d` was a usage error.
  `trash ls NAME:TAG` printed nothing.
- **Cause:** Any error ended the run, the flag was a Go duration, and the API selects images only by repository.
- **Fix:** The command reports a refused entry and continues, `--within` takes an age, and `ls` filters the repository's
  entries.
- **Tests:** `TestTrashRestoreContinuesAfterARefusedEntry`, `TestTrashListsImagesByReference`.
