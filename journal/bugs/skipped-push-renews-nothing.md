# Retention deleted an image just after a skipped push

**Found by:** a model's independent test of the documented caveats.

**Symptom:** Under a rule of 40 s, an image was deleted seconds after a successful `crane push`.

**Cause:** crane stops after a `HEAD` that finds the tag, and that renewed nothing.

**Fix:** A writer's `HEAD` restarts the age of the tag or manifest that it names. It keeps the modification time, because a pull
sends the same request and must not make `--keep-last` delete newer images. In the second half of the age, a failed renewal fails
the `HEAD`.

**Cost:** At most one write a second for each such tag, or one a minute without a rule. Pulls that start with a `HEAD` and use a
writer's token keep their images too.

**Tests:** `TestWriterHeadRestartsTheAgeAndKeepsTheRank`, `TestRetentionMatchesModel`
