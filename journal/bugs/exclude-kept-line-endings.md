# Lines of a .gitignore excluded nothing

- **Found by:** A model's independent test of the clients, with Git as the oracle.
- **Symptom:** `put -r` uploaded the files that a pattern with a trailing space, a carriage return or a byte order mark named.
- **Cause:** Git ignores these characters, and the CLI matched them.
- **Fix:** The CLI removes them too.
- **Cost:** A name's trailing space needs a backslash.
- **Test:** `TestExclusionsFollowGitignore`.
