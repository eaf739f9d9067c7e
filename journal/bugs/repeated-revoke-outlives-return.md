# After a repeated `revoke` and a snapshot, `recover` revoked a desk that had returned

**Found by** an independent test of the operator's tools.

**Symptom.** Its tip got 403, and the output did not name it.

**Cause.** The repeat set [the flag for later keys](snapshot-revokes-readmitted-desk.md) again, and only a roster that a new revocation
had caused cleared it.

**Fix.** Any such flag causes a roster, which clears it, once the registry is known to be current.

**Test.** `TestRepeatedRevocationDoesNotOutliveTheDesksReturn`.

**Cost.** A repeated `revoke` causes a roster, and so can the first start after the upgrade.
