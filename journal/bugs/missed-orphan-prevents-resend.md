# A tip stayed undelivered if its desk was off when it became an orphan

An independent test of the core stopped a desk for 8 s, just after it had sent the successor of a failed tip.

**Cause.** Only a successor that had come back caused resends. An orphan is announced once, so the desk never saw it.

**Fix.** A successor's retries also cause them once a whole series has failed, or if they are its last bursts. Resending at the first retry would often repeat a delivered tip with its passed hour.

**Cost.** The channel waits for that series. At the fault bound, 1% of the successors of a failed tip cause a needless resend.

**Tests.** `TestFailedPredecessorIsResentOnceASeriesOfItsSuccessorHasNotComeBack` and `core/missed_orphan_prevents_resend`.
