# After a snapshot, `recover` revoked a desk that had returned

**Found by** an independent test of the fixes.

**Symptom.** Its tip got 403, and the output did not name it.

**Cause.** The flag that applies a revocation to any later key outlived the revocation's roster.

**Fix.** Publishing clears it, unless the registry is not known to be current.

**Test.** `TestSnapshotKeepsADeskThatReturnedAfterItsRevocation`.

**Cost.** Such a publication reads all desks once more.
