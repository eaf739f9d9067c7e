# A neighbor's old clock reordered a channel

An independent test of the core found it: a cut-off desk delivered sequence 1 after its gap and sequence 2.

**Cause.** Only the clock enforced the gap of an expired predecessor, and a minority's time had stepped back.

**Fix.** That gap is in the table until its hour leaves the index. Expired gaps still give way when the table is full.

**Test.** `TestGapOfAnExpiredPredecessorOutlastsAStepBack`.
