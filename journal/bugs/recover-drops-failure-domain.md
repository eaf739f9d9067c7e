# `recover` changed a relay's failure domain

**Found by** an independent test of the operator's tools.

**Symptom.** Two relays of one provider counted as independent afterwards.

**Cause.** A roster has only the hash of the domain's name, and the adoption dropped it.

**Fix.** The desk's record keeps that number until an import gives it another domain.

**Test.** `TestRecoveryKeepsTheFailureDomain`.

**Cost.** A new optional field in the registry.
