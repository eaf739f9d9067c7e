# A desk dropped most of its first stock of tokens after an outage

**Found.** By an independent test on real processes.

**Cause and fix.** They are in [the shared account](issuer-favors-few-desks.md).

**Test.** `TestFirstStockIsKeptWhileOthersReportAnOutage`.
