# A thief who kept a roster pending blocked the new signing key

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** The service waited for the thief's pending roster. The thief published the next one at its activation, so the service needed `recover` again, and waited again.

**Cause.** Members download no roster that takes effect after their pending one, so the service never published during one.

**Fix.** The successor of a stolen key's roster does not wait. If half of the delay is left, it takes the pending roster's round, and so replaces it before the thief's changes take effect.
`readmit` and `revoke` replace that successor in the same way. Before, a fault test showed readmitted desks shut out for a whole delay, and `appoint` refusing those that were directories.
If the thief has added members meanwhile, `recover --roster` takes that longer roster although its serial is lower, and appends spare entries.

**Cost.** Such a roster has as little as half of the usual time to spread.

**Tests.** `TestNewKeyReplacesThePendingRosterOfAThief`, `TestRepeatedUndoOutgrowsARosterThatTheThiefHasAddedMeanwhile` and `TestDocumentedProceduresRestoreTheNetwork/BreakInWithFourDirectories`.
