# A failed lock made commands call an intact registry damaged

**Found by** an independent test of the operator's tools.

**Symptom.** ENOLCK gave "restore a backup".

**Cause.** Every error of `bbolt.Open` after the file was open counted as damage.

**Fix.** A system error other than EIO is passed on as it is.

**Test.** `TestFailedMappingIsNoDamage`.

**Cost.** None.
