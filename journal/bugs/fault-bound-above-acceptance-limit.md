# `set` accepted a `fault_bound` that the protocol cannot keep

**Found by** an independent review of the documents.

**Symptom.** A bound of up to 0.45 was accepted, although tips are rarely accepted while under 60% of the relays are reachable.

**Cause.** The roster format's range was the only check.

**Fix.** `set` refuses more than 0.4, and a stored override is capped at that. The format's range is unchanged, so stored rosters
still open.

**Test.** `TestSetChecksTheLoadOfASmallNetworkAndTheFaultBound` and `TestStoredOverridesBlockNoRevocationAndBreakNoPromise`.

**Cost.** None.
