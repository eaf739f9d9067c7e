# A linked record directory could not be read

**Found by** an independent test of the lab.

**Symptom.** A host wrote its record through a symbolic link, but could not resume from it, and `check` found no record.

**Cause.** `filepath.WalkDir` does not follow a link, even as its root.

**Fix.** `findFiles` resolves the root first.

**Test.** `TestRecordDirectoryMayBeASymbolicLink`.
