# A restarted desk with a budget got a needless time gap

**Cause.** Its first tick opened the history before it had set the budget, and so opened no slots below the floor. A slot whose lookup was still in progress became a gap too. Either gap covered tips that the desk could name, or had skipped already.

**Fixed.** The stored flag `MayHaveSkips` decides, and the gap waits for the lookups. The test is `TestRestartedDeskNamesEveryMissedMessageWhoseCheckpointItHas`.
