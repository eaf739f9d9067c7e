# `recover` undid a `rotate directory`

**Found by** an independent test of the operator's tools.

**Symptom.** Both exited with 0, and the old key stayed in force.

**Cause.** The adoption overwrote the directory's new entry.

**Fix.** `rotate directory` refuses until `recover` has run.

**Test.** `TestDirectoryKeyIsNotReplacedBeforeRecover`.

**Cost.** None.
