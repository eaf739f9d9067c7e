# `matrix` hid broken promises

**Found by** an independent test of the lab.

**Symptom.** A run that broke P5 gave an ordinary row and exit code 0.

**Cause.** The command never read the violations.

**Fix.** It prints them after the last row, and exits with 1.

**Test.** `TestViolationDecidesTheExitCode`.
