# A tip that had never left its desk failed after the index was rebuilt

Found by an independent test of the core.

**Symptom.** A desk was cut off with a stored tip, and returned four hours later, after `directories appoint --rebuild-index`. The tip failed, and no node had it.

**Cause.** A rebuilt index closes hours that have not expired. A tip of a small network or of an unlimited channel was renewed only near its expiry, so it had no version that could leave.

**Fix.** A tip whose hour the chain has closed is renewed, for the first open hour or a later one. The test is `TestBroadcastIsRenewedIfARebuiltIndexClosesItsHour`. The fix has no cost.
