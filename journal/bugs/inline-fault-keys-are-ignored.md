# Keys of inline faults were not validated

**Found by** an independent test of the lab.

**Symptom.** `disk` in an inline `pause` fault was ignored, although `[[fault]]` refuses it.

**Cause.** The index of keys did not enter arrays and inline tables.

**Fix.** It does, so their errors also have the right line.

**Test.** `TestInlineFaultRefusesAKeyOfAnotherKind`.
