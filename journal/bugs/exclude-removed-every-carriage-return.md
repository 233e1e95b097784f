# `--exclude` removed every carriage return

- **Found by:** A model's independent test of [an earlier fix](exclude-kept-line-endings.md).
- **Symptom:** With the line `Icon\r\r` of the usual .gitignore for macOS, `put -r` omitted each directory `Icon`.
- **Cause:** The CLI removed all trailing carriage returns, and Git removes one.
- **Fix:** It removes one.
- **Test:** `TestExclusionsFollowGitignore`.
