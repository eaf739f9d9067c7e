# A watch did not count an amendment that preceded its tip

**Found.** By an independent test of the clients, on real processes.

**Cause.** It judged each entry once, and the amendment had no tip then.

**Fix.** It remembers the last 1,024 authors of such amendments, and counts those with their tip.

**Test.** `TestWatchCountsAnEarlyAmendmentWithItsTip`.
