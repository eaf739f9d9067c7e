# A desk skipped only 45 predecessors a second

An independent test of the receiving side found it: 6,300 channels continued after a gap, and 3,000 tips were late.

**Cause.** There were 32 repairs at a time, and each took two sweeps.

**Fix.** Queries now wait in a queue per link, so [the number of repairs](orphans-fill-repair-slots.md) no longer depends on the window of 64 queries. A skip that a quorum supports
waits only 1 s for the other answers. The window still limits the rate to 32 skips per round trip, which is 200 a second at 160 ms.

**Test.** `TestSkipsKeepUpWithThePeakRate`.
