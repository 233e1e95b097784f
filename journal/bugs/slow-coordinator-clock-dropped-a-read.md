# A slow coordinator can drop the record of a read (open)

**Found by** a model's independent test of clocks. e20d869 has it too.

**Symptom.** A node whose clock was 50 s behind served a file that was 50 s old. A rule of 60 s with `--since-read` deleted it within 25 s.

**Cause.** A read needs no record if the last use is recent, and the coordinator judges that by its own clock.

**Status.** No fix was tried. It needs a majority's time in the answer to each read of a link. By the code, the renewal of an image after a `HEAD` and
`retention set --dry-run` use the coordinator's clock too.

**Test.** `TestSlowCoordinatorRecordsEveryNeededRead`, which is expected to fail.
