# An undo listed a directory key that the host had erased

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** After `rotate directory`, a restoration of `registry.db` alone and an undo, the next roster shut the directory node out.

**Cause.** `recover` checked that the host has the roster's key, while an undo keeps the registry's.

**Fix.** If the host has only the roster's key, the registry takes that one.

**Test.** `TestUndoListsNoErasedDirectoryKey`. It was not run on real processes.

**Cost.** None.
