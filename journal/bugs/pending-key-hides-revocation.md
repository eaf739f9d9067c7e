# A cancelled pending key hid a revocation while the service was down

**Found by** an independent test of the operator's tools.

**Symptom.** The desk answered 429 instead of 403.

**Cause.** A failed connection was stored as "not refused".

**Fix.** Only an answer or another pending key changes that flag.

**Test.** `TestRefusalOfThePendingKeyOutlastsAnOutageOfTheService`.

**Cost.** The flag is in memory, so [after a restart](restart-forgets-refused-pending-key.md) the desk answers 429 until the service has refused the pending key again.
