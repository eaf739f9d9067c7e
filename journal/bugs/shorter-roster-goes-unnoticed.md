# A returning host undid the revocation in its standby's shorter roster

**Found by** an independent test of the fixes.

**Symptom.** Its copied state took the [gap of serials](equal-serial-undoes-revocation.md), without the warning `roster_unknown`.

**Cause.** The directory node refused that certificate for its length, and left it out of the serials that it knows.

**Fix.** Every valid certificate counts.

**Test.** `TestCertificateOfAShorterRosterRaisesTheKnownSerial`, and `TestFailbackUndoesNoRevocation/ShorterRosterOfTheStandbyIsPending`.

**Cost.** The node cannot download that roster, so `recover` needs `--roster`.
