# Two messages left nodes catching up for a day

An independent test with a misbehaving member found it: only nodes that had restarted delivered a forged successor, and the others waited for it.

**Cause.** The gap of an expired predecessor entered the table only at a restart, and then resolved any predecessor with its sequence. A repair outside a time gap had no timeout.

**Fix.** A gap resolves no predecessor of a later hour, and every orphan is declined after 30 s.

**Test.** `TestStoredGapResolvesNoUnexpiredPredecessor` and `TestUndecidableOrphanOutsideATimeGapIsDeclined`.
