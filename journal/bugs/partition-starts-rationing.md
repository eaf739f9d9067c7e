# A directory that was cut off took the steady load for a flood

**Found by** an independent test of the core.

**Symptom.** After a partition of 50 s at 68% of the capacity, tokens were required for 46 s.

**Cause.** Only a gap of over 3 s between two checkpoints earned credit for a backlog. Directories in a minority keep signing for 32 heights.

**Fix.** Unused capacity also earns credit while the replicated time is over 8 s behind. A limit of 3 s was rejected, because an idle chain can lag that far, and would save up credit for a flood. The rule is one of [the revised ones](stall-counts-towards-history.md).

**Test.** `TestBacklogOfAMinorityPartitionIsNoFlood`.

**Cost.** A flood that follows such a stall within a minute is noticed later, as after an outage.
