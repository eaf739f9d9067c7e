# A tip that was declined after an earlier time gap left no gap

An independent test of the core found it: five relays declined an accepted tip, and a restart forgot it.

**Cause.** A decline was reported only during the catch-up that had the time gap.

**Fix.** It gives [a gap for its channel](decline-with-few-holders-leaves-no-gap.md) whenever the predecessor may lie in a time gap and no quorum denies it. The [comparison](tcp-partition-loses-tips.md)
offers the tip again. While two or more neighbors have delivered it, the node also dials spare links and skips the predecessor if most of that larger sample has.

**Test.** `TestDeclinedOrphanThatNeighborsHaveDeliveredGivesAGap`.

**Cost.** The tip can still arrive after its gap, which was then needless. Such a gap ends no channel.
