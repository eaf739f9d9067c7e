# A minority whose TCP links were reset accepted tips for 4 to 7 s

An independent attempt to break [the fix for TCP partitions](tcp-partition-loses-tips.md) found it.

**Cause.** After a reset, the minority has new links at once, and evidence counted until the test of dials had concluded.

**Fix.** The first dials leave at once, and no evidence counts while their score is below −1 nat. A limit of 0 held the progress too often with a third down.
Holding it during the whole test would let two colluding neighbors delay a chosen node's acceptances.

**Test.** `TestMinorityHasNoEvidenceRightAfterItsLinksAreReset`.
