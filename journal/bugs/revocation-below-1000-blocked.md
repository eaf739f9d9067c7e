# An accepted `set` blocked all rosters once a revocation left 999 members

**Found by** an independent test of the operator's tools.

**Symptom.** After `set retry_delay_ms=4000` among 1,000 members, the next revocation was never published.

**Cause.** The small network's default of `accept_delay_ms` is lower, as in [the blocked
upgrade](upgrade-blocks-publication.md).

**Fix.** The same.

**Test.** `TestStoredOverridesBlockNoRevocationAndBreakNoPromise`.

**Cost.** None beyond that.
