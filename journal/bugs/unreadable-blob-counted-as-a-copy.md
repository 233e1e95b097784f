# An unreadable blob counted as a copy

**Found by** a model's independent test with failing block devices.

**Symptom.** A blob with a bad sector that took 2 s to fail, or whose file gave `EACCES`, was never replaced. Saves counted it, and were
unreadable after the crash of one host.

**Cause.** The load of a window left its error to the read that follows, which the hedge had canceled. A probe only called `stat`, and
`EACCES` marked nothing.

**Fix.** A failed load within one blob marks that blob as corrupt. So does `EACCES`, and a probe opens a file
whose owner or mode is unusual, which costs two system
calls. The bytes stay until a complete set of other copies exists.

**Test.** `TestSlowBadSectorIsMarkedAfterItsReadWasCanceled` and `TestFileWithoutReadPermissionIsNoCopy`.
