# An interrupted `directories replace` could not be repeated

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** The repeat that the command advises failed with "is not a directory".

**Cause.** It required the replaced relay in the newest epoch, which was the interrupted command's own.

**Fix.** If that epoch has the successor in its place, the command appoints the same set again.

**Test.** `TestOnlyAnInterruptedReplacementCanBeRepeated`.
