# A desk with a download budget retried a tip that all its neighbors had offered

**Found** when an unrelated change moved the random numbers of `TestBudgetedSenderEndsItsTreesWithoutDirectories`. One of 226 tips had five bursts and no return.

**Cause.** Without checkpoints, such a desk keeps hundreds of declined offers queued on each link. It counted only those toward the quorum that shows a tip's return.
An offer that the budget allowed on arrival was not counted, but still waited behind the others for a minute. A trace showed four counted offers of eight.

**Fix.** An offer that joins such a queue is counted too.

**Test.** That simulation, which fails without the fix with today's random numbers. Ten other seeds did not show the bug.
