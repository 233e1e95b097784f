# `--exclude` differed from `.gitignore`

**Found by:** a model's independent test of the clients.

**Symptoms:** `{.env,secrets/}` uploaded the secrets. `[[:digit:]]` matched nothing, and `[!x]` matched a slash.

**Cause:** Slashes were interpreted before the braces were expanded, and the glob library has other character classes.

**Fix:** Braces are expanded first, and each alternative becomes a regular expression. A leading `!` is an error instead of a
literal.

**Tests:** `TestExclusionsFollowGitignore`.
