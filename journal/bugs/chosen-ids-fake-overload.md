# Thirty messages a second made all nodes refuse tips

Found by an independent test with a lying member.

Leaves shed by ID, so the meter took skewed IDs as proof of a flash crowd. A member can choose its IDs: 30 small messages a second got 83 of 90 submissions refused.

A skew now counts only if one second of it has half the capacity. Further ones count only while a moving average of the load, which starts at the capacity, stays at 90% of it, or the node has a backlog.
The first rule alone would still let one such second in seven keep the network refusing. Reports of leaves in probe replies were not tried: in a large network few relays are leaves.

**What remained.** A member that sends half the capacity, without tokens, can still cause refusals for up to a minute, once in 10 minutes. While it goes on, a real flash crowd is noticed only by its rate or backlog.

**Final fix.** [Admission](../admission-rate.md) no longer reads IDs. Leaves release more than the capacity, so a crowd shows in the rate itself.
Test: `TestChosenIDsNeitherCauseRefusalsNorDelayTheReactionToAnOverload`.
