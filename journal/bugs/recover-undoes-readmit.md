# `recover` shut out the desks that `readmit` had returned

**Found by** an independent test of the operator's tools.

**Symptom.** After a backup from between an undo and `readmit`, their tips got 403, and the output named nobody.

**Cause.** A revoked desk with the same key counted as an unpublished revocation.

**Fix.** An unconfirmed desk follows the adopted roster. `recover` names every active member whose revocation it keeps.

**Test.** `TestRecoveryKeepsADeskThatWasReadmittedSinceTheBackup`.

**Cost.** None.
