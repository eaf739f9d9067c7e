# A refused `retract` or `correct` spent the tip's budget

**Found.** By an independent test of the clients. After a second `retract`, a permitted answer got `budget_exhausted`.

**Cause.** Once its file records a retraction, a command only looks its key up. The fix that counts a broadcast with an unknown outcome also counted the `outcome_unknown` of that lookup.

**Fix.** A lookup stores nothing, and is not counted.

**Test.** `TestLookupSpendsNoBudget`.
