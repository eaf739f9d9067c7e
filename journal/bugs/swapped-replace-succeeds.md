# `directories replace` with swapped names reported success

**Found by** an independent test of the operator's tools.

**Symptom.** `replace OLD NEW` with a directory as NEW and any other desk as OLD exited with 0, and replaced nobody.

**Cause.** The fix that lets an interrupted `replace` be repeated took every such pair for a repeat.

**Fix.** A repeat needs OLD, and not NEW, in the last different set of directories. The command also prints which of the two is a directory now.

**Test.** `TestOnlyAnInterruptedReplacementCanBeRepeated`.
