# An output error hid a violation

**Found by** an independent test of the lab.

**Symptom.** If `--heap-profile` could not be written, `sim` discarded the finished run. A failed `--report` changed
exit code 1 to 2.

**Cause.** The write error was returned in place of the result.

**Fix.** The result is published first, and both errors are returned.

**Test.** `TestViolationDecidesTheExitCode`.
