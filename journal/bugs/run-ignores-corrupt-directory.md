# `run` started an honest directory in place of a corrupt one

**Found by** an independent test of the lab.

**Symptom.** With `corrupt_directory`, the colluders' share of the pools did not rise, and `not_applied` was empty.

**Cause.** Only colluders ran the adversary's program, and the directory is never one.

**Fix.** A corrupt directory runs that program too.

**Test.** `TestCorruptDirectoryRunsTheAdversaryCommand`.
